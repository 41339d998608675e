"""Builds the previous release in a cached temporary directory."""

import fcntl
import os
import subprocess
import tempfile

COMMIT = "c5113af"


def build_release():
    """Returns the path of the release's bin/sealflow. SEALFLOW_RELEASE_DIRECTORY may name a built checkout."""
    directory = os.environ.get("SEALFLOW_RELEASE_DIRECTORY")
    if directory:
        return os.path.join(directory, "bin/sealflow")
    directory = os.path.join(tempfile.gettempdir(), "sealflow-release-" + COMMIT)
    program = os.path.join(directory, "bin/sealflow")
    with open(directory + ".lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not os.path.exists(program):
            os.makedirs(directory, exist_ok=True)
            subprocess.run(["tar", "-x", "-C", directory], input=subprocess.check_output(["git", "archive", COMMIT]), check=True)
        subprocess.run([program, "--version"], cwd=directory, check=True, stdout=subprocess.DEVNULL)
    return program
