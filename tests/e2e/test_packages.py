"""Both packages work outside the checkout, for a user who is not root."""

import json
import os
import platform
import pwd
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from harness import CUTOVER, run_program

ROOT = Path(__file__).resolve().parents[2]
GLIBC_PREFIXES = ("libc.", "libm.", "libdl.", "libpthread.", "librt.", "libresolv.")


@pytest.fixture(scope="module")
def package_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("packages")
    subprocess.run([ROOT / "packaging/build-packages", ROOT / "build/release", directory],
                   check=True)
    return directory


@pytest.fixture
def install_directory():
    # Other users cannot enter pytest's own temporary directories.
    with tempfile.TemporaryDirectory(prefix="cutover package ") as name:
        yield Path(name)


def run_smoke_scenario(prefix, working_directory, search_path):
    working_directory.chmod(0o777)
    account = {}
    if os.geteuid() == 0:
        nobody = pwd.getpwnam("nobody")
        account = {"user": nobody.pw_uid, "group": nobody.pw_gid, "extra_groups": []}
    result = subprocess.run(
        [prefix / "bin/cutover", "bench", prefix / "share/cutover/scenarios/smoke.toml", "--json"],
        cwd=working_directory, env={"PATH": str(search_path)}, capture_output=True, text=True,
        timeout=300, **account)
    # Status 3 reports only latency, which depends on what else the machine runs.
    assert result.returncode in (0, 3), result.stdout + result.stderr
    assert json.loads(result.stdout)["migrations"]["completed"] == 40


def test_tarball_needs_only_glibc(package_directory, install_directory):
    [tarball] = package_directory.glob("*.tar.gz")
    subprocess.run(["tar", "-xf", tarball, "--strip-components=1", "-C", install_directory],
                   check=True)

    listing = subprocess.check_output(["ldd", *install_directory.glob("bin/*")], text=True)
    external = {line.split()[0] for line in listing.splitlines()
                if "=>" in line and str(install_directory) not in line}
    assert [name for name in external if not name.startswith(GLIBC_PREFIXES)] == []
    assert (install_directory / "share/licenses/etcd-server").is_file()
    run_smoke_scenario(install_directory, install_directory, search_path="/nonexistent")


def test_tarball_patches_a_fleet(package_directory, install_directory, cluster):
    [tarball] = package_directory.glob("*.tar.gz")
    run_program(["tar", "-xf", tarball, "--strip-components=1", "-C", install_directory])
    assert "etcdctl version" in run_program([install_directory / "bin/etcdctl", "version"]).stdout

    cluster.create_vm("web", "r0h0")
    run_program([sys.executable, "-E", install_directory / "share/cutover/python/patch_fleet.py",
                 "--cluster", cluster.directory, "--rack", 0, "--", CUTOVER, "cluster", "restart"],
                environment=cluster.environment)
    web = cluster.get_vm("web")
    assert web["state"] == "running" and web["epoch"] > 1
    assert "2/2 hosts patched" in cluster.run("rollout", "status").stdout


CMAKE_PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(counter C)
find_package(CutoverGuest REQUIRED)
add_executable(counter ${SOURCE})
target_link_libraries(counter PRIVATE cutover-guest)
"""


@pytest.mark.skipif(platform.machine() != "x86_64", reason="native guests need x86-64")
def test_tarball_sdk_builds_a_guest(package_directory, tmp_path, cluster):
    [tarball] = package_directory.glob("*.tar.gz")
    run_program(["tar", "-xf", tarball, "--strip-components=1", "-C", tmp_path])
    source = tmp_path / "share/cutover/sdk/examples/counter.c"
    flags = run_program(["pkg-config", "--cflags", "--libs",
                         tmp_path / "lib/pkgconfig/cutover-guest.pc"]).stdout.split()
    run_program(["gcc", source, *flags, "-o", tmp_path / "counter"])
    (tmp_path / "CMakeLists.txt").write_text(CMAKE_PROJECT)
    run_program(["cmake", "-GNinja", "-S", tmp_path, "-B", tmp_path / "build", f"-DSOURCE={source}",
                 f"-DCMAKE_PREFIX_PATH={tmp_path}"])
    run_program(["cmake", "--build", tmp_path / "build"])

    for index, image in enumerate(("counter", "build/counter", "lib/cutover/guests/counter")):
        cluster.run("vm", "create", f"counter-{index}", "--host", "r0h0", "--memory", "4MiB",
                    "--image", tmp_path / image, "--", 0, 2)
        assert cluster.run("vm", "console", f"counter-{index}").stdout == "line 0\nline 1\n"


def test_deb_runs_with_etcd_on_the_search_path(package_directory, install_directory):
    [deb] = package_directory.glob("*.deb")
    subprocess.run(["dpkg-deb", "--extract", deb, install_directory], check=True)
    shutil.copy(shutil.which("etcd"), install_directory)

    assert (install_directory / "lib/systemd/system/cutoverd.service").is_file()
    assert (install_directory / "lib/systemd/system/cutover-patch.path").is_file()
    assert os.access(install_directory / "usr/share/cutover/start-patch", os.X_OK)
    search_path = (install_directory / "usr/lib/python3/dist-packages/cutover.pth").read_text()
    run_program([sys.executable, "-c", "import cutover_client"],
                environment={"PYTHONPATH": f"{install_directory}{search_path.strip()}"})
    assert not (install_directory / "etc/systemd").exists()
    run_smoke_scenario(install_directory / "usr", install_directory, search_path=install_directory)
