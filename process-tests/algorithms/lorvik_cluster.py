"""Shared helpers: a local cluster in a temporary directory, and a jar compiled from source text."""

import glob
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time

LORVIK = os.path.abspath("bin/lorvik")
IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    """The trigger could not be set up."""


def run_lorvik(*arguments, check=True, timeout=170):
    result = subprocess.run([LORVIK, *map(str, arguments)], capture_output=True, text=True, timeout=timeout)
    if check and result.returncode != 0:
        raise SetupError(f"lorvik {arguments} exited with {result.returncode}: {result.stderr[-1500:]}")
    return result


def find_jdk():
    for home in [os.environ.get("JAVA_HOME", "")] + sorted(glob.glob("/usr/lib/jvm/*")):
        release = os.path.join(home, "release")
        if os.path.isfile(release) and 'JAVA_VERSION="25' in open(release).read():
            return home
    raise SetupError("JDK 25 was not found; set JAVA_HOME")


class Cluster:
    def __init__(self, worker_count=2, thread_count=2, worker_memory="500M"):
        self.options = [
            "--workers",
            worker_count,
            "--threads",
            thread_count,
            "--worker-memory",
            worker_memory,
            "--log-budget",
            "1G",
        ]
        self.output_count = 0

    def __enter__(self):
        self.directory = tempfile.mkdtemp(prefix="lorvik-")
        self.cluster_directory = self.directory + "/cluster"
        try:
            run_lorvik("cluster", "start", "--directory", self.cluster_directory, *self.options)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.run_command("cluster", "stop", check=False)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments, **options):
        return run_lorvik(*arguments, "--cluster", self.cluster_directory, **options)

    def write_file(self, name, text):
        path = os.path.join(self.directory, name)
        os.makedirs(os.path.dirname(path), exist_ok=True)
        with open(path, "w") as file:
            file.write(text)
        return path

    def build_jar(self, class_name, source):
        """Returns the options of `lorvik run` that select the compiled program."""
        jdk = find_jdk()
        classes = self.directory + "/classes"
        jar = f"{self.directory}/{class_name}.jar"
        api = os.path.join(os.path.dirname(LORVIK), "../lorvik-api/target/classes")
        subprocess.run(
            [jdk + "/bin/javac", "-nowarn", "-cp", api, "-d", classes, self.write_file(class_name + ".java", source)],
            check=True,
        )
        subprocess.run([jdk + "/bin/jar", "cf", jar, "-C", classes, "."], check=True)
        return ["--jar", jar, "--class", class_name]

    def create_output_path(self):
        self.output_count += 1
        return f"{self.directory}/output-{self.output_count}"

    def run_job(self, *arguments):
        """Returns the values by id, or None if the job failed, and the command's stderr."""
        output = self.create_output_path()
        result = self.run_command("run", *arguments, "--output", output, check=False)
        return (read_output(output) if result.returncode == 0 else None), result.stderr

    def get_job_status(self, job_id):
        return json.loads(self.run_command("job", "status", job_id, "--json", check=False).stdout)

    def wait_for_superstep(self, job_id, superstep, timeout=90):
        deadline = time.time() + timeout
        while (status := self.get_job_status(job_id))["superstep"] < superstep:
            if time.time() > deadline or status["state"] == "FAILED":
                raise SetupError(f"the job did not reach superstep {superstep}: {status['reason']}")
            time.sleep(0.3)


def read_output(directory):
    values = {}
    for path in sorted(glob.glob(directory + "/part-*")):
        with open(path) as file:
            values.update(line.rstrip("\n").split("\t", 1) for line in file)
    return values


def run_check(find_problems):
    """Exits with 1 if find_problems returns any, with 0 if not, and with 2 if the setup fails."""
    # The JVM writes its crash reports to the working directory.
    with tempfile.TemporaryDirectory() as working_directory:
        os.chdir(working_directory)
        try:
            problems = find_problems()
        except (SetupError, subprocess.SubprocessError, OSError, ValueError) as error:
            print(f"SETUP FAILED: {error}")
            sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in problems) or "OK: the promise holds")
    sys.exit(1 if problems else 0)
