"""Memory arrives intact when it is compressed, sent in part or skipped, while its guest stores."""

import pytest

from bench_harness import assert_no_violation, format_step, format_table, write_scenario
from native_harness import create_native_vm, needs_x86_64, wait_for_progress

EXECUTIONS = ["in-loop", pytest.param("native", marks=needs_x86_64)]


@pytest.mark.parametrize("execution", EXECUTIONS)
@pytest.mark.parametrize("compression", ["first-copies", "all"])
def test_hot_guest_with_a_corpus_arrives_intact(tmp_path, start_bench, execution, compression):
    (tmp_path / "pages").mkdir()
    (tmp_path / "pages" / "rows").write_text("".join(f"{n * n}\n" for n in range(300_000)))
    group = format_table("guests", name="hot", per_host=1, memory="16MiB", memory_corpus="pages",
                         execution=execution, dirty_rate="64MiB/s", dirty_bytes_per_page=64,
                         working_set_fraction=0.9)
    scenario = write_scenario(tmp_path, format_step("migrate", group="hot", count=1), group,
                              f'\n[tuning]\ncompression = "{compression}"\n',
                              cluster='directory_members = 1\nmigration_bandwidth = "16MiB/s"')
    report = start_bench(scenario).finish()
    assert_no_violation(report)
    assert report["migrations"]["completed"] == 1


@needs_x86_64
def test_native_guest_that_touches_new_pages_loses_no_store(cluster):
    create_native_vm(cluster, "sparse", "sparse-checker", 16_000, memory="16GiB")
    for host in ("r0h1", "r0h0", "r0h1"):
        cluster.run("migrate", "sparse", "--to", host)
    wait_for_progress(cluster, "sparse")
