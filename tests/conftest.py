"""Bounds each test's time, and keeps the recordings of failed history checks."""

import shutil
import signal
import tempfile
from pathlib import Path

import pytest

# It includes reads from pipes, which have no timeout of their own.
TEST_TIMEOUT_SECONDS = 480
RECORDINGS_DIRECTORY = Path(__file__).resolve().parents[1] / "build/checks/recordings"


def raise_timeout(_signal_number, _frame):
    pytest.fail(f"the test did not end within {TEST_TIMEOUT_SECONDS} s")


@pytest.fixture(autouse=True)
def limit_test_time():
    previous_handler = signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(TEST_TIMEOUT_SECONDS)
    yield
    signal.alarm(0)
    signal.signal(signal.SIGALRM, previous_handler)


@pytest.fixture
def keep_on_failure(request):
    """A function that selects a directory to copy to RECORDINGS_DIRECTORY if the test fails.

    pytest deletes a session's temporary directories once three later sessions have started.
    """
    directories, failure_count = [], request.session.testsfailed
    yield directories.append
    for directory in directories if request.session.testsfailed > failure_count else ():
        RECORDINGS_DIRECTORY.mkdir(parents=True, exist_ok=True)
        copy = tempfile.mkdtemp(prefix=f"{directory.name}-", dir=RECORDINGS_DIRECTORY)
        shutil.copytree(directory, copy, symlinks=True, dirs_exist_ok=True)
        print(f"The recording is in {copy}")
