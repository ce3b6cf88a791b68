"""Runs Lorvik coordinators and workers as child processes, from the checkout in the working directory."""

import contextlib
import glob
import hashlib
import http.client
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
import uuid
from pathlib import Path

LAUNCHER = str(Path.cwd() / "bin" / "lorvik")
FINAL_STATES = ("COMPLETED", "FAILED", "CANCELLED")
IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    """The trigger could not be set up."""


class NoLeaderError(Exception):
    """No coordinator answered within the timeout."""


def wait_until(predicate, timeout_seconds, interval_seconds=0.05):
    """Returns the first true result of predicate, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            return None
        time.sleep(interval_seconds)
    return result


def require_setup(result, description):
    if not result:
        raise SetupError(description)
    return result


def run_command(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=170)
    require_setup(result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def enter_namespaces():
    """Restarts the script in private mount and network namespaces."""
    if os.environ.get("LORVIK_PRIVATE_NAMESPACES") != str(os.getpid()):
        command = ["unshare", "--mount", "--net"] + ([] if os.getuid() == 0 else ["--map-root-user"])
        if not shutil.which("unshare") or subprocess.run([*command, "true"]).returncode != 0:
            print("SETUP FAILED: cannot create mount and network namespaces")
            sys.exit(2)
        os.environ["LORVIK_PRIVATE_NAMESPACES"] = str(os.getpid())
        os.execvp("unshare", [*command, sys.executable, *sys.argv])
    run_command("ip", "link", "set", "lo", "up")


def find_free_ports(port_count):
    while True:
        first_port = random.SystemRandom().randrange(2000, 11900)
        with contextlib.suppress(OSError):
            for port in range(first_port, first_port + port_count):
                with socket.socket() as listener:
                    listener.bind(("127.0.0.1", port))
            return first_port


def find_jdk():
    for directory in [os.environ.get("JAVA_HOME", ""), *glob.glob("/usr/lib/jvm/*")]:
        release = Path(directory, "release")
        if release.is_file() and 'JAVA_VERSION="25' in release.read_text():
            return Path(directory)
    raise SetupError("JDK 25 was not found")


def write_edges(path, vertex_count=2000, edge_count=10000, seed=1):
    generator = random.Random(seed)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(
        "".join(f"{generator.randrange(vertex_count)} {generator.randrange(vertex_count)}\n" for _ in range(edge_count))
    )
    return path


def configure_viewfs(directory):
    """Makes viewfs://test/ a name of directory for the processes that start from now on."""
    (directory / "conf").mkdir()
    (directory / "conf/core-site.xml").write_text(
        f'<configuration><property name="fs.viewfs.mounttable.test.linkFallback" value="file://{directory}"/>'
        "</configuration>"
    )
    os.environ["HADOOP_CONF_DIR"] = str(directory / "conf")


def read_output(output_directory):
    return b"".join(path.read_bytes() for path in sorted(Path(output_directory).glob("part-*")))


def create_run_spec(input_path, output_path, iterations=5, program=None, partition_count=8, **run_options):
    """Returns the specification of a PageRank job. program overrides fields of its ProgramSpec."""
    return {
        "submission_key": uuid.uuid4().hex,
        "output_location": f"file:{output_path}",
        "run": {
            "input": {"location": f"file:{input_path}", "partition_count": partition_count},
            "program": {
                "class_name": "org.lorvik.algorithms.PageRank",
                "parameters": {"iterations": str(iterations)},
                **(program or {}),
            },
            **run_options,
        },
    }


class Share:
    """A bind mount that stands in for a network share. Requires enter_namespaces."""

    def __init__(self, directory, name="share"):
        self.volume, self.path = directory / f"{name}-volume", directory / name
        self.volume.mkdir()
        self.path.mkdir()
        self.mount_share()

    def mount_share(self):
        run_command("mount", "--bind", self.volume, self.path)

    def unmount_share(self):
        run_command("umount", "--lazy", self.path)


class Cluster:
    def __init__(self, directory, coordinator_count=1, worker_count=2, storage=None, worker_memory="256M"):
        self.directory, self.worker_memory = directory, worker_memory
        self.storage = storage or directory / "storage"
        self.coordinator_ids = [f"c{index}" for index in range(coordinator_count)]
        self.worker_ids = [f"w{index}" for index in range(worker_count)]
        self.processes, self.paused_ids, self.leader_id = {}, set(), "c0"
        self.environments, self.extra_options = {}, {}
        self.cluster_file = directory / "cluster.json"
        (directory / "logs").mkdir(parents=True)
        run_command(
            LAUNCHER,
            "cluster",
            "init",
            "--file",
            self.cluster_file,
            "--storage",
            self.storage,
            "--hosts",
            ",".join(["127.0.0.1"] * coordinator_count),
            "--base-port",
            find_free_ports(3 * coordinator_count),
        )
        self.content = json.loads(self.cluster_file.read_text())
        self.content.pop("tls", None)
        self.cluster_file.write_text(json.dumps(self.content))
        self.token = hashlib.sha256(("lorvik-http:" + self.content["secret"]).encode()).hexdigest()
        self.addresses = {each["id"]: each for each in self.content["coordinators"]}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_processes(*self.processes)

    def get_data_directory(self, process_id):
        return self.directory / "data" / process_id

    def read_log(self, process_id):
        return (self.directory / "logs" / f"{process_id}.log").read_text()

    def start_processes(self, *process_ids):
        for process_id in process_ids:
            options = [
                "--cluster",
                self.cluster_file,
                "--id",
                process_id,
                "--data-directory",
                self.get_data_directory(process_id),
            ]
            if process_id in self.coordinator_ids:
                options = ["coordinator", *options]
            else:
                options = [
                    "worker",
                    *options,
                    "--threads",
                    1,
                    "--worker-memory",
                    self.worker_memory,
                    "--log-budget",
                    "512M",
                ]
            options += self.extra_options.get(process_id, [])
            with open(self.directory / "logs" / f"{process_id}.log", "a") as log:
                self.processes[process_id] = subprocess.Popen(
                    [LAUNCHER, *map(str, options)],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    cwd=self.directory,
                    env={**os.environ, **self.environments.get(process_id, {})},
                )

    def start_cluster(self):
        self.start_processes(*self.coordinator_ids, *self.worker_ids)
        self.wait_for_workers()

    def kill_processes(self, *process_ids, signal_number=signal.SIGKILL):
        for process_id in process_ids:
            self.processes[process_id].send_signal(signal_number)
        for process_id in process_ids:
            self.processes.pop(process_id).wait()
            self.paused_ids.discard(process_id)

    def pause_processes(self, *process_ids):
        for process_id in process_ids:
            self.processes[process_id].send_signal(signal.SIGSTOP)
            self.paused_ids.add(process_id)

    def resume_processes(self, *process_ids):
        for process_id in process_ids:
            self.processes[process_id].send_signal(signal.SIGCONT)
            self.paused_ids.discard(process_id)

    def send_request(self, coordinator_id, method, path, body=None, timeout_seconds=5):
        """Returns the HTTP status and the JSON body. The status is 0 after a connection error or timeout."""
        address = self.addresses[coordinator_id]
        connection = http.client.HTTPConnection(address["host"], address["http_port"], timeout=timeout_seconds)
        try:
            connection.request(
                method,
                path if path.startswith("/") else "/api/v1/" + path,
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": "Bearer " + self.token},
            )
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()

    def call_leader(self, method, path, body=None, timeout_seconds=45, request_timeout_seconds=5):
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            for coordinator_id in sorted(self.coordinator_ids, key=lambda each: each != self.leader_id):
                process = self.processes.get(coordinator_id)
                if process and process.poll() is None and coordinator_id not in self.paused_ids:
                    status, answer = self.send_request(coordinator_id, method, path, body, request_timeout_seconds)
                    if status not in (0, 503):
                        self.leader_id = coordinator_id
                        return status, answer
            time.sleep(0.05)
        raise NoLeaderError(f"no leader answered {method} {path} within {timeout_seconds} s")

    def find_leader(self, timeout_seconds=45):
        """Returns the leader's id, or None if there is none within timeout_seconds."""
        with contextlib.suppress(NoLeaderError):
            self.call_leader("GET", "leader", timeout_seconds=timeout_seconds)
            return self.leader_id

    def wait_for_workers(self):
        expected_pids = {
            process.pid
            for process_id, process in self.processes.items()
            if process_id not in self.coordinator_ids and process_id not in self.paused_ids
        }

        def list_live_pids():
            return {each["pid"] for each in self.call_leader("GET", "cluster")[1]["workers"] if each["alive"]}

        require_setup(wait_until(lambda: expected_pids <= list_live_pids(), 60), "workers did not register in 60 s")

    def submit_job(self, spec):
        status, answer = self.call_leader("POST", "jobs", spec, request_timeout_seconds=15)
        require_setup(status == 200, f"the submission got {status}: {answer}")
        return answer["id"]

    def get_job(self, job_id):
        return self.call_leader("GET", f"jobs/{job_id}")[1]

    def list_jobs(self):
        return self.call_leader("GET", "jobs")[1]

    def list_events(self, job_id):
        return self.call_leader("GET", f"jobs/{job_id}/events")[1]["events"]

    def wait_for_job(self, job_id, predicate=lambda job: False, timeout_seconds=60):
        """Returns the job's status once it satisfies predicate, has ended, or timeout_seconds have passed."""
        wait_until(lambda: (job := self.get_job(job_id))["state"] in FINAL_STATES or predicate(job), timeout_seconds)
        return self.get_job(job_id)


def describe_job(job):
    return (
        f"{job['id']} {job['state']} superstep={job['superstep']} "
        f"checkpoint_superstep={job['checkpoint_superstep']} reason={job['reason']!r}"
    )


def run_cases(*cases):
    """Runs each case in a temporary directory and exits. A case returns a description of the bug, or None.

    Arguments that are names of cases select them. With --keep, the directories are not deleted.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    bugs, setup_errors = [], []
    for case in [each for each in cases if each.__name__ in sys.argv] or cases:
        directory = Path(tempfile.mkdtemp(prefix="lorvik-")).resolve()
        print(f"== {case.__name__} in {directory}", flush=True)
        try:
            if bug := case(directory):
                bugs.append(f"{case.__name__}: {bug}")
        except Exception as error:
            traceback.print_exc()
            setup_errors.append(f"{case.__name__}: {error!r}")
        finally:
            for line in reversed(Path("/proc/self/mounts").read_text().splitlines()):
                if line.split()[1].startswith(f"{directory}/"):
                    subprocess.run(["umount", "--lazy", line.split()[1]])
            if "--keep" not in sys.argv:
                shutil.rmtree(directory, ignore_errors=True)
    lines = [f"SETUP FAILED: {each}" for each in setup_errors] + [f"BUG: {each}" for each in bugs]
    print("\n".join(lines) or "OK: the promise holds")
    sys.exit(2 if setup_errors else 1 if bugs else 0)
