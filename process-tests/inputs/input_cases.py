"""Runs small input cases on one local cluster. Run the scripts from the root of a checkout.

A case takes (cluster, has_trigger), and returns None if the promise holds, or else the deviation.
The exit code is 1 for a deviation, 2 for a setup error, and otherwise 0. --control omits the triggers.
"""

import dataclasses
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

LORVIK = str(Path("bin/lorvik").absolute())


@dataclasses.dataclass
class JobResult:
    exit_code: int
    stderr: str
    output_directory: Path

    def get_summary(self, key):
        match = re.search(rf"^\s*{key}  +(.*)$", self.stderr, re.MULTILINE)
        return match and match.group(1)

    def get_error(self):
        return self.stderr[self.stderr.find("lorvik: ") :].strip()[:400]

    def is_refused(self, pattern):
        """Returns whether the job failed with an error that matches pattern."""
        return self.exit_code in (1, 2) and re.search(pattern, self.get_error()) is not None

    def read_values(self):
        """Returns the TSV output as a dictionary from id to value, both as text."""
        text = "".join(path.read_text("utf-8") for path in sorted(self.output_directory.glob("part-*")))
        return dict(line.split("\t") for line in text.split("\n") if line)

    def compare_summary(self, **expected):
        if self.exit_code != 0:
            return f"expected {expected}, but the job failed: {self.get_error()}"
        actual = {key: self.get_summary(key) for key in expected}
        if actual != {key: str(value) for key, value in expected.items()}:
            return f"exit code 0 with {actual}, expected {expected}"
        return None

    def compare_values(self, expected):
        if self.exit_code != 0:
            return f"expected {expected}, but the job failed: {self.get_error()}"
        values = self.read_values()
        actual = {vertex: values.get(vertex) for vertex in expected}
        return None if actual == expected else f"exit code 0 with {actual}, expected {expected}"


class Cluster:
    def __init__(self, root):
        self.root = Path(root)
        self.directory = self.root / "cluster"
        self.path_count = 0

    def create_path(self, name):
        """Returns an unused path with this name, in a new directory."""
        self.path_count += 1
        directory = self.root / str(self.path_count)
        directory.mkdir()
        return directory / name

    def write_text(self, name, text, encoding="utf-8"):
        path = self.create_path(name)
        path.write_text(text, encoding)
        return path

    def run_command(self, *arguments):
        command = [LORVIK, *map(str, arguments), "--cluster", str(self.directory)]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    def run_job(self, algorithm, input_path, *options):
        output_directory = self.create_path("output")
        process = self.run_command("run", algorithm, "--input", input_path, "--output", output_directory, *options)
        return JobResult(process.returncode, process.stderr, output_directory)

    def check_heap(self, *arguments, refusal_pattern=None):
        """Runs a job, and returns a deviation if a worker's heap overflows or the job does not complete."""

        def count_overflows():
            return sum(path.read_text().count("OutOfMemoryError") for path in self.directory.glob("logs/w*.log"))

        previous_count = count_overflows()
        submission = self.run_command(*arguments, "--output", self.create_path("output"), "--detach")
        submission.check_returncode()
        job_id = submission.stdout.strip()
        deadline = time.monotonic() + 120
        while True:
            time.sleep(1)
            status = json.loads(self.run_command("job", "status", job_id, "--json").stdout)
            if status["state"] in ("COMPLETED", "FAILED", "PAUSED") or time.monotonic() > deadline:
                break
        self.run_command("job", "cancel", job_id)
        outcome = f"the job is {status['state']}: {status['reason']}"
        if count_overflows() > previous_count:
            return "the worker exited with OutOfMemoryError; " + outcome
        is_refused = status["state"] == "FAILED" and refusal_pattern and re.search(refusal_pattern, status["reason"])
        return None if status["state"] == "COMPLETED" or is_refused else outcome

    def start_processes(self, thread_count=1, worker_memory="256M"):
        """Starts the processes that are not running."""
        subprocess.run(
            [
                LORVIK,
                "cluster",
                "start",
                "--directory",
                str(self.directory),
                "--workers",
                "1",
                "--threads",
                str(thread_count),
                "--worker-memory",
                worker_memory,
                "--log-budget",
                "256M",
            ],
            check=True,
            capture_output=True,
        )


def run_cases(cases, **resources):
    has_trigger = "--control" not in sys.argv
    violations, error_count = [], 0
    with tempfile.TemporaryDirectory() as root:
        cluster = Cluster(os.path.realpath(root))
        try:
            for case in cases:
                try:
                    cluster.start_processes(**resources)
                    deviation = case(cluster, has_trigger)
                except Exception:
                    traceback.print_exc()
                    error_count += 1
                    continue
                if deviation is not None:
                    violations.append(f"{case.__name__}: {deviation}")
        finally:
            if cluster.directory.exists():
                cluster.run_command("cluster", "stop")
    print(f"of {len(cases)} cases, {len(violations)} deviate and {error_count} could not be set up")
    for violation in violations:
        print(f"BUG: {violation}")
    sys.exit(2 if error_count else 1 if violations else 0)
