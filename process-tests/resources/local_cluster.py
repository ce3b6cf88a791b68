"""Starts a Lorvik cluster of child processes from bin/lorvik of the working directory."""

import ctypes
import glob
import hashlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
import uuid

LAUNCHER = os.path.abspath("bin/lorvik")
FINAL_STATES = ("COMPLETED", "FAILED", "CANCELLED")
CLASS_NAMES = {
    "pagerank": "PageRank",
    "sssp": "ShortestPaths",
    "bfs": "BreadthFirstSearch",
    "wcc": "ConnectedComponents",
    "cdlp": "LabelPropagation",
    "louvain": "louvain.Louvain",
}
PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)


class SetupError(Exception):
    """The trigger could not be set up."""


def wait_until(predicate, timeout_seconds, interval_seconds=0.02):
    """Returns the first true result of predicate, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            return None
        time.sleep(interval_seconds)
    return result


def find_free_ports(port_count):
    """Returns the first of port_count consecutive free loopback ports."""
    while True:
        first_port = random.SystemRandom().randrange(5000, 11000)
        try:
            for port in range(first_port, first_port + port_count):
                with socket.socket() as listener:
                    listener.bind(("127.0.0.1", port))
            return first_port
        except OSError:
            continue


def hash_output(output_directory):
    """Returns the SHA-256 of the concatenated part files."""
    digest = hashlib.sha256()
    for path in sorted(glob.glob(os.path.join(output_directory, "part-*"))):
        with open(path, "rb") as file:
            while block := file.read(1 << 20):
                digest.update(block)
    return digest.hexdigest()[:16]


def find_jdk():
    for directory in [os.environ.get("JAVA_HOME", "")] + sorted(glob.glob("/usr/lib/jvm/*")):
        release_path = os.path.join(directory, "release")
        if os.path.isfile(release_path) and 'JAVA_VERSION="25' in open(release_path).read():
            return directory
    raise SetupError("JDK 25 is in neither JAVA_HOME nor /usr/lib/jvm")


def build_jar(directory, class_name, source):
    """Compiles one class against lorvik-api, and returns the path of its jar."""
    class_directory = os.path.join(directory, class_name + "-classes")
    os.makedirs(class_directory, exist_ok=True)
    source_path = os.path.join(directory, class_name + ".java")
    with open(source_path, "w") as file:
        file.write(source)
    jar_path = os.path.join(directory, class_name + ".jar")
    class_path = ":".join(glob.glob("lorvik-cli/target/launcher/*.jar"))
    subprocess.run(
        [find_jdk() + "/bin/javac", "-proc:none", "-cp", class_path, "-d", class_directory, source_path], check=True
    )
    subprocess.run([find_jdk() + "/bin/jar", "cf", jar_path, "-C", class_directory, "."], check=True)
    return jar_path


class Cluster:
    """Coordinators c0, c1, ... and any number of workers in a temporary directory."""

    def __init__(self, storage=None, environment=None, keeps_directory=False, coordinator_count=1):
        self.directory = tempfile.mkdtemp(prefix="lorvik-")
        self.keeps_directory = keeps_directory
        self.environment = {**os.environ, **(environment or {})}
        self.cluster_file = self.get_path("cluster.json")
        self.port = find_free_ports(3 * coordinator_count)
        self.coordinator_count = coordinator_count
        self.leader_index = 0
        self.processes = {}
        subprocess.run(
            [
                LAUNCHER,
                "cluster",
                "init",
                "--file",
                self.cluster_file,
                "--hosts",
                ",".join(["127.0.0.1"] * coordinator_count),
                "--storage",
                storage or self.get_path("storage"),
                "--base-port",
                str(self.port),
            ],
            check=True,
            capture_output=True,
            env=self.environment,
        )
        with open(self.cluster_file) as file:
            settings = json.load(file)
        settings["tls"] = False
        with open(self.cluster_file, "w") as file:
            json.dump(settings, file)
        self.token = hashlib.sha256(("lorvik-http:" + settings["secret"]).encode()).hexdigest()
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for index in range(coordinator_count):
            self.start_coordinator(f"c{index}")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process_id in list(self.processes):
            self.kill_process(process_id)
        if not self.keeps_directory:
            shutil.rmtree(self.directory, ignore_errors=True)

    def get_path(self, *names):
        return os.path.join(self.directory, *names)

    def start_process(self, process_id, arguments, environment=None):
        with open(self.get_path(process_id + ".log"), "ab") as log:
            self.processes[process_id] = subprocess.Popen(
                arguments,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.directory,
                env={**self.environment, **(environment or {})},
                preexec_fn=lambda: LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL),
            )

    def start_coordinator(self, coordinator_id="c0"):
        self.start_process(
            coordinator_id,
            [
                LAUNCHER,
                "coordinator",
                "--cluster",
                self.cluster_file,
                "--id",
                coordinator_id,
                "--data-directory",
                self.get_path(coordinator_id),
            ],
        )

    def start_worker(self, worker_id, memory="512M", thread_count=1, log_budget="1G", prefix=(), environment=None):
        """Starts a worker. log_budget None selects the default; prefix is a wrapper command."""
        self.start_process(
            worker_id,
            [
                *prefix,
                LAUNCHER,
                "worker",
                "--cluster",
                self.cluster_file,
                "--id",
                worker_id,
                "--host",
                "127.0.0.1",
                "--data-directory",
                self.get_path(worker_id),
                "--threads",
                str(thread_count),
                "--worker-memory",
                str(memory),
                *(["--log-budget", str(log_budget)] if log_budget else []),
            ],
            environment,
        )

    def kill_process(self, process_id):
        process = self.processes.pop(process_id)
        process.kill()
        process.wait()

    def read_log(self, process_id):
        with open(self.get_path(process_id + ".log"), errors="replace") as file:
            return file.read()

    def send_request(self, path, body=None, method=None, timeout_seconds=40):
        deadline = time.monotonic() + timeout_seconds
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        while True:
            request = urllib.request.Request(
                f"http://127.0.0.1:{self.port + 3 * self.leader_index}/api/v1/{path}",
                data,
                {"Authorization": "Bearer " + self.token},
                method=method,
            )
            try:
                with self.opener.open(request, timeout=timeout_seconds) as response:
                    return json.load(response)
            except OSError as error:
                if isinstance(error, urllib.error.HTTPError) and error.code != 503:
                    raise SetupError(f"{path}: HTTP {error.code} {error.read().decode()}") from None
                if time.monotonic() > deadline:
                    raise SetupError(f"{path}: {error}") from None
                self.leader_index = (self.leader_index + 1) % self.coordinator_count
                time.sleep(0.1)

    def list_live_workers(self):
        return [worker for worker in self.send_request("cluster")["workers"] if worker["alive"]]

    def wait_for_workers(self):
        """Waits until every running worker process has registered."""

        def are_registered():
            pids = {
                process.pid
                for name, process in self.processes.items()
                if not name.startswith("c") and process.poll() is None
            }
            return pids == {worker["pid"] for worker in self.list_live_workers()}

        if not wait_until(are_registered, 60):
            raise SetupError("the workers did not register within 60 s")

    def submit_job(self, output_directory, **action):
        location = output_directory if ":" in output_directory else "file:" + output_directory
        return self.send_request("jobs", {"submission_key": uuid.uuid4().hex, "output_location": location, **action})[
            "id"
        ]

    def submit_run(
        self, algorithm, input_path, output_directory, parameters=None, input_options=None, jar_path=None, **options
    ):
        program = {"parameters": {key: str(value) for key, value in (parameters or {}).items()}}
        if jar_path:
            with open(jar_path, "rb") as file:
                content = file.read()
            program["class_name"] = algorithm
            program["jar_location"] = self.send_request("jars/" + hashlib.sha256(content).hexdigest(), content, "PUT")[
                "location"
            ]
        else:
            program["class_name"] = "org.lorvik.algorithms." + CLASS_NAMES[algorithm]
        location = input_path if ":" in input_path else "file:" + input_path
        return self.submit_job(
            output_directory,
            run={"input": {"location": location, **(input_options or {})}, "program": program, **options},
        )

    def generate_graph(self, name, model, vertex_count, edge_count, **options):
        """Generates a graph in the cluster's directory, and returns its path."""
        job_id = self.submit_job(
            self.get_path(name),
            generate={"model": model, "vertex_count": vertex_count, "edge_count": edge_count, **options},
        )
        self.require_completion(job_id)
        return self.get_path(name)

    def get_status(self, job_id, has_partitions=False):
        return self.send_request(f"jobs/{job_id}" + ("" if has_partitions else "?partitions=false"))

    def list_events(self, job_id):
        events = []
        while True:
            page = self.send_request(f"jobs/{job_id}/events?from={len(events)}")
            events += page["events"]
            if not page["has_more"]:
                return events

    def wait_for_end(self, job_id, timeout_seconds=120):
        """Returns the job's status at its end or after timeout_seconds."""
        wait_until(lambda: self.get_status(job_id)["state"] in FINAL_STATES, timeout_seconds, 0.05)
        return self.get_status(job_id)

    def wait_for_superstep(self, job_id, superstep, timeout_seconds=90):
        def has_reached():
            status = self.get_status(job_id)
            if status["state"] in FINAL_STATES:
                raise SetupError(f"{job_id} is {status['state']} before superstep {superstep}: {status['reason']}")
            return status["superstep"] >= superstep

        if not wait_until(has_reached, timeout_seconds):
            raise SetupError(f"{job_id} did not reach superstep {superstep} within {timeout_seconds} s")

    def require_completion(self, job_id, timeout_seconds=120):
        status = self.wait_for_end(job_id, timeout_seconds)
        if status["state"] != "COMPLETED":
            raise SetupError(f"{job_id} is {status['state']}: {status['reason']}")
        return status


def run_check(check):
    """Runs check(is_control), which returns a description of the bug or None, and exits."""
    try:
        problem = check("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print("SETUP FAILED:", error)
        sys.exit(2)
    print("BUG: " + problem if problem else "OK: the promise holds")
    sys.exit(1 if problem else 0)
