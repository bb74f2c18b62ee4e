"""Runs the checks of "./dev test", which installs their packages first.

The checks that only compute run first, side by side. The tests that run in real time follow, so
that no compiler competes with them. Each command's output goes to build/checks/, and its end is
printed if it fails.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import IO
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parent.parent
BUILD = ROOT / "build"
LOG_DIRECTORY = BUILD / "checks"
JOB_COUNT = int(os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", "2"))
FAILURE_LINE_COUNT = 80
TEST_TIMEOUT_SECONDS = 1200
# These only bound a command that hangs.
COMMAND_TIMEOUT_SECONDS = 2400
BUILD_TIMEOUT_SECONDS = 4 * 3600
# Debian's gRPC is not instrumented and gives false reports, so these must not link it.
TSAN_TESTS = ("system", "event_loop", "memory", "socket", "tls", "datagram", "page_transport",
              "transport", "host_threads")
PRESET_TARGETS = {"release": ["all"], "asan": ["all"], "fuzz": ["fuzzers"],
                  "tsan": [f"{name}_test" for name in TSAN_TESTS]}
# The cores that each of the test suites that run side by side may count on.
CORES_PER_SUITE = 8
CORES_PER_E2E_FILE = 4
# Version 0.6.0, from which the upgrade tests start. If the variable names a directory with its
# programs, they are not built.
RELEASED_COMMIT = "ea50159"
RELEASED_SOURCE = BUILD / f"released-{RELEASED_COMMIT}"
RELEASED_BIN_VARIABLE = "CUTOVER_RELEASED_BIN_DIRECTORY"
# What each occurrence of a text adds to the duration of a test file. The longest files start first.
TYPICAL_TEST_SECONDS = {"\ndef test_": 4, "\n@run_in_namespace": 30}
UPGRADE_TEST_PATTERN = "test_upgrade*.py"
# With fewer jobs, the costly stages take over an hour, and run only when they are named.
MIN_JOBS_FOR_COSTLY_STAGES = 4
SHELL_SCRIPTS = ("dev", ".ci/run", "packaging/build-packages", "packaging/debian/postinst",
                 "packaging/debian/prerm", "packaging/debian/postrm", "packaging/run-patch",
                 "packaging/start-patch")
# The longest first.
MODELS = {"restore-model": ["tools/check_restore_model.py"],
          "handoff-model": ["tools/check_handoff_model.py", "--operations=1"],
          "staged-writes": ["tools/check_staged_writes_model.py"],
          "gate-window": ["tools/check_gate_window.py"]}
PYTEST = (sys.executable, "-m", "pytest", "--durations=10", "--tb=short")

Command = Sequence[str | Path]


@dataclass
class Tally:
    passed: int = 0
    failed: int = 0
    skipped: int = 0


def count_test_cases(report_directory: Path) -> Tally:
    tally = Tally()
    for report in report_directory.glob("*.xml"):
        for case in ElementTree.parse(report).iter("testcase"):
            outcomes = {child.tag for child in case}
            if outcomes & {"failure", "error"}:
                tally.failed += 1
            elif "skipped" in outcomes or case.get("status") == "notrun":
                tally.skipped += 1
            else:
                tally.passed += 1
    return tally


def find_files(pattern: str, *directories: str) -> list[Path]:
    return sorted(path.relative_to(ROOT) for directory in directories
                  for path in (ROOT / directory).rglob(pattern))


def get_check_name(test_file: Path) -> str:
    return "e2e-" + test_file.stem.removeprefix("test_")


def estimate_seconds(test_file: Path) -> float:
    """Returns the duration of the file's last run, or else an estimate from its tests."""
    with contextlib.suppress(OSError, ElementTree.ParseError):
        report = ElementTree.parse(LOG_DIRECTORY / get_check_name(test_file) / "pytest.xml")
        return sum(float(suite.get("time", 0)) for suite in report.iter("testsuite"))
    source = (ROOT / test_file).read_text()
    return sum(source.count(text) * seconds for text, seconds in TYPICAL_TEST_SECONDS.items())


def run_command(command: Command, environment: dict[str, str], log: IO[str],
                timeout_seconds: int) -> int:
    """Returns the exit status. After the timeout, SIGINT lets the command clean up."""
    with subprocess.Popen(command, cwd=ROOT, env=environment, stdin=subprocess.DEVNULL,
                          stdout=log, stderr=log) as process:
        for signal_number, wait_seconds in ((signal.SIGINT, timeout_seconds), (signal.SIGKILL, 60)):
            try:
                status = process.wait(wait_seconds)
                return status if signal_number == signal.SIGINT else -signal.SIGINT
            except subprocess.TimeoutExpired:
                print(f"timeout after {wait_seconds} s: {command}", file=log, flush=True)
                process.send_signal(signal_number)
    return -signal.SIGKILL


def run_clang_tidy(source: str, object_file: Path) -> str:
    """Returns the findings. Skips a source that passed since it was last compiled."""
    stamp = object_file.with_suffix(".tidy")
    input_time = max(path.stat().st_mtime for path in (object_file, ROOT / ".clang-tidy"))
    if stamp.exists() and stamp.stat().st_mtime > input_time:
        return ""
    result = subprocess.run(["clang-tidy-19", "--quiet", "-p", BUILD / "release", source],
                            capture_output=True, text=True, errors="replace",
                            timeout=COMMAND_TIMEOUT_SECONDS)
    if result.returncode != 0:
        return result.stdout or f"{source}: {result.stderr}"
    stamp.touch()
    return ""


class Checks:
    def __init__(self, fuzz_seconds: int, fuzz_seed: int) -> None:
        self.results: list[tuple[str, Tally]] = []
        self._fuzz_seconds = fuzz_seconds
        self._fuzz_seed = fuzz_seed
        # Held by a build or by clang-tidy, each of which uses every core and much of the memory.
        self._compiler_lock = threading.Lock()
        self._build_results: dict[str, bool] = {}

    def record_result(self, name: str, start_time: float, tally: Tally, output: str) -> bool:
        self.results.append((name, tally))
        lines = output.splitlines()[-FAILURE_LINE_COUNT:] if tally.failed else []
        skipped = f", {tally.skipped} skipped" if tally.skipped else ""
        lines.append(f"{'FAIL' if tally.failed else 'ok':<5} {name:<28} "
                     f"{time.monotonic() - start_time:4.0f} s  "
                     f"{tally.passed} of {tally.passed + tally.failed}{skipped}")
        print("\n".join(lines), flush=True)
        return tally.failed == 0

    def run_commands(self, name: str, *commands: Command, passing_statuses: Sequence[int] = (0,),
                     timeout_seconds: int = COMMAND_TIMEOUT_SECONDS) -> bool:
        """Counts the test cases that the commands report, or else one for them all."""
        directory = LOG_DIRECTORY / name
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir(parents=True)
        environment = {**os.environ, "GTEST_OUTPUT": f"xml:{directory}/", "GTEST_BRIEF": "1",
                       "PYTEST_ADDOPTS": f"--junitxml='{directory}/pytest.xml'"}
        start_time = time.monotonic()
        log_path = directory / "output.log"
        with log_path.open("w") as log:
            has_passed = all(
                run_command(command, environment, log, timeout_seconds) in passing_statuses
                for command in commands)
        tally = count_test_cases(directory)
        if has_passed:
            tally.passed = max(tally.passed, 1)
        else:
            tally.failed = max(tally.failed, 1)
        output = f"{log_path.read_text(errors='replace')}\nFull output: {log_path}"
        return self.record_result(name, start_time, tally, output)

    def build_released_programs(self) -> bool:
        source = RELEASED_SOURCE
        stamp = source / "built"
        if stamp.exists():
            return True
        source.mkdir(parents=True, exist_ok=True)
        archive = source / "source.tar"
        return self.run_commands(
            "build-released", ["git", "archive", "--output", archive, RELEASED_COMMIT],
            ["tar", "--extract", "--file", archive, "--directory", source],
            # Link-time optimization would only slow the build.
            ["cmake", "-S", source, "--preset", "release", "-DCUTOVER_LTO=OFF"],
            ["cmake", "--build", source / "build/release", "--target", "programs"],
            ["touch", stamp], timeout_seconds=BUILD_TIMEOUT_SECONDS)

    def build_preset(self, preset: str) -> bool:
        with self._compiler_lock:
            if preset == "released":
                return RELEASED_BIN_VARIABLE in os.environ or self.build_released_programs()
            if preset not in self._build_results:
                self._build_results[preset] = self.run_commands(
                    f"build-{preset}", ["cmake", "--preset", preset],
                    ["cmake", "--build", BUILD / preset, "--target", *PRESET_TARGETS[preset]],
                    # A missing dependency on a generated header fails a clean build only by chance.
                    ["ninja", "-C", BUILD / preset, "-t", "missingdeps"],
                    timeout_seconds=BUILD_TIMEOUT_SECONDS)
            return self._build_results[preset]

    def run_ctest(self, preset: str, *arguments: str) -> None:
        # Several test programs start threads or processes of their own.
        job_count = max(JOB_COUNT // 4, 1)
        self.run_commands(f"unit-{preset}", [
            "ctest", "--test-dir", BUILD / preset, "--output-on-failure", "--no-tests=error",
            "--parallel", str(job_count), "--timeout", str(TEST_TIMEOUT_SECONDS), *arguments])

    def check_style(self) -> None:
        sources = [path for pattern in ("*.cc", "*.h")
                   for path in find_files(pattern, "benchmarks", "src", "tests")]
        self.run_commands("clang-format", ["clang-format-19", "--dry-run", "--Werror", *sources])
        self.run_commands("type-names", [sys.executable, "tools/check_type_names.py"])
        # grep exits with 1 if every comparison goes through IsMutated or IsOneSided.
        self.run_commands("mutation-guards", [
            "grep", "-rnE", "--include=*.cc", "[=!]= (Mutation::|CutMode::kOneSided)", "src/core"],
            passing_statuses=(1,))
        self.run_commands("flake8", [sys.executable, "-m", "flake8"])
        self.run_commands("mypy", [sys.executable, "-m", "mypy"])
        self.run_commands("shellcheck", ["shellcheck", *SHELL_SCRIPTS])

    def check_units(self) -> None:
        self.run_ctest("release")

    def run_test_files(self, files: list[Path], *variables: str) -> None:
        files = sorted(files, key=estimate_seconds, reverse=True)
        with ThreadPoolExecutor(max(JOB_COUNT // CORES_PER_E2E_FILE, 1)) as executor:
            list(executor.map(lambda path: self.run_commands(
                get_check_name(path), ["env", *variables, *PYTEST, path]), files))

    def check_end_to_end(self) -> None:
        self.run_test_files([path for path in find_files("test_*.py", "tests/e2e")
                             if not path.match(UPGRADE_TEST_PATTERN)])

    def check_upgrade(self) -> None:
        directory = os.environ.get(RELEASED_BIN_VARIABLE, RELEASED_SOURCE / "build/release/bin")
        self.run_test_files(find_files(UPGRADE_TEST_PATTERN, "tests/e2e", "tests/history"),
                            f"{RELEASED_BIN_VARIABLE}={directory}")

    def check_history(self) -> None:
        self.run_commands("history", [*PYTEST, "tests/history",
                                      f"--ignore-glob=*/{UPGRADE_TEST_PATTERN}"])

    def check_tidy(self) -> None:
        entries = json.loads((BUILD / "release/compile_commands.json").read_text())
        objects = {entry["file"]: Path(entry["directory"], parse_object_path(entry["command"]))
                   for entry in entries if not Path(entry["file"]).is_relative_to(BUILD)}
        sources = [source for source, object_file in objects.items() if object_file.exists()]
        with self._compiler_lock, ThreadPoolExecutor(JOB_COUNT) as executor:
            start_time = time.monotonic()
            findings = [text for text in executor.map(
                lambda source: run_clang_tidy(source, objects[source]), sources) if text]
        lines = sorted({line for text in findings for line in text.splitlines()
                        if "error: " in line}) or findings
        self.record_result("clang-tidy", start_time,
                           Tally(failed=1) if findings else Tally(passed=1), "\n".join(lines))

    def check_asan(self) -> None:
        self.run_ctest("asan")
        # Status 3 reports only latency, which says nothing about an instrumented build.
        self.run_commands("smoke-asan",
                          [BUILD / "asan/bin/cutover", "bench", "scenarios/smoke.toml"],
                          passing_statuses=(0, 3))

    def check_tsan(self) -> None:
        self.run_ctest("tsan", "--tests-regex", f"^({'|'.join(TSAN_TESTS)})$")

    def run_fuzzer(self, source: Path) -> None:
        name = source.stem
        corpus = BUILD / "fuzz/corpus" / name
        corpus.mkdir(parents=True, exist_ok=True)
        seeds = ["scenarios"] if name == "scenario_fuzzer" else []
        self.run_commands(name, [
            BUILD / "fuzz/fuzzers" / name, f"-max_total_time={self._fuzz_seconds}", "-timeout=20",
            f"-seed={self._fuzz_seed}", "-verbosity=0", "-print_final_stats=1",
            f"-artifact_prefix={LOG_DIRECTORY / name}/", corpus, *seeds],
            timeout_seconds=self._fuzz_seconds + COMMAND_TIMEOUT_SECONDS)

    def check_fuzzers(self) -> None:
        with ThreadPoolExecutor(JOB_COUNT) as executor:
            list(executor.map(self.run_fuzzer, find_files("*_fuzzer.cc", "src")))

    def check_model(self) -> None:
        with ThreadPoolExecutor(max(JOB_COUNT // CORES_PER_SUITE, 1)) as executor:
            list(executor.map(lambda name: self.run_commands(name, [sys.executable, *MODELS[name]]),
                              MODELS))


def parse_object_path(compile_command: str) -> str:
    words = compile_command.split()
    return words[words.index("-o") + 1]


@dataclass(frozen=True)
class Stage:
    check: Callable[[Checks], None]
    # The CMake preset that must be built first, or "released" for the released programs.
    preset: str | None = None
    # True if its processes have timeouts on the real clock.
    is_real_time: bool = False
    # True if it takes tens of CPU-minutes, mostly to compile.
    is_costly: bool = False


STAGES = {
    "style": Stage(Checks.check_style),
    "model": Stage(Checks.check_model),
    "tidy": Stage(Checks.check_tidy, "release", is_costly=True),
    "fuzz": Stage(Checks.check_fuzzers, "fuzz", is_costly=True),
    "e2e": Stage(Checks.check_end_to_end, "release", is_real_time=True),
    "asan": Stage(Checks.check_asan, "asan", is_real_time=True, is_costly=True),
    "unit": Stage(Checks.check_units, "release", is_real_time=True),
    "tsan": Stage(Checks.check_tsan, "tsan", is_real_time=True),
    "upgrade": Stage(Checks.check_upgrade, "released", is_real_time=True, is_costly=True),
    "history": Stage(Checks.check_history, "release", is_real_time=True),
}


def select_default_stages() -> list[str]:
    if JOB_COUNT >= MIN_JOBS_FOR_COSTLY_STAGES:
        return list(STAGES)
    costly = [name for name, stage in STAGES.items() if stage.is_costly]
    print(f"Skipped with {JOB_COUNT} jobs; to run them: ./dev test {' '.join(costly)}", flush=True)
    return [name for name in STAGES if name not in costly]


def run_stages(checks: Checks, stages: list[Stage]) -> None:
    def build(stage: Stage) -> bool:
        if stage.preset == "released" and not checks.build_preset("release"):
            return False
        return stage.preset is None or checks.build_preset(stage.preset)

    def run_stage(stage: Stage) -> None:
        if build(stage):
            stage.check(checks)

    def run_or_build(stage: Stage) -> None:
        if stage.is_real_time:
            build(stage)
        else:
            run_stage(stage)

    suite_count = max(JOB_COUNT // CORES_PER_SUITE, 1)
    with ThreadPoolExecutor(suite_count) as executor:
        list(executor.map(run_or_build, stages))
        list(executor.map(run_stage, [stage for stage in stages if stage.is_real_time]))


def main() -> int:
    parser = argparse.ArgumentParser(prog="./dev test", description=__doc__)
    parser.add_argument("stages", nargs="*", metavar="STAGE", help=f"any of {', '.join(STAGES)}")
    parser.add_argument("--fuzz-seconds", type=int, default=15, help="run time of each fuzzer")
    parser.add_argument("--fuzz-seed", type=int, default=1, help="0 draws a new seed")
    arguments = parser.parse_args()
    if unknown := set(arguments.stages) - set(STAGES):
        parser.error(f"unknown stage {min(unknown)}; expected any of {', '.join(STAGES)}")

    checks = Checks(arguments.fuzz_seconds, arguments.fuzz_seed)
    names = dict.fromkeys(arguments.stages or select_default_stages())
    run_stages(checks, [STAGES[name] for name in names])
    failed_count = sum(tally.failed for _, tally in checks.results)
    if failed_count:
        print("Failed:", ", ".join(name for name, tally in checks.results if tally.failed))
    print(f"{sum(tally.passed for _, tally in checks.results)} passed, {failed_count} failed")
    return int(failed_count > 0)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)
