"""Starts Lorvik coordinators and workers as separate processes, and calls the HTTP API."""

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

LORVIK = os.path.abspath("bin/lorvik")
FINAL_STATES = ("COMPLETED", "FAILED", "CANCELLED")


class SetupError(Exception):
    """The trigger could not be set up."""


def wait_until(condition, timeout_seconds, description, interval_seconds=0.05):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        result = condition()
        if result:
            return result
        time.sleep(interval_seconds)
    raise SetupError(f"timeout of {timeout_seconds} s while waiting for {description}")


def find_base_port(port_count):
    while True:
        base_port = random.randrange(12000, 31000)
        try:
            for port in range(base_port, base_port + port_count):
                with socket.socket() as listener:
                    listener.bind(("127.0.0.1", port))
            return base_port
        except OSError:
            pass


def find_jdk():
    for home in [os.environ.get("JAVA_HOME", "")] + sorted(glob.glob("/usr/lib/jvm/*")):
        release = os.path.join(home, "release")
        if os.path.exists(release) and 'JAVA_VERSION="25' in open(release).read():
            return home
    raise SetupError("JDK 25 was not found")


def hash_output(output_directory):
    digest = hashlib.sha256()
    for path in sorted(glob.glob(output_directory + "/part-*")):
        digest.update(os.path.basename(path).encode() + open(path, "rb").read())
    return digest.hexdigest()


class Cluster:
    def __init__(self, coordinator_count=1, coordinator_options=()):
        self.directory = tempfile.mkdtemp(prefix="lorvik-")
        self.cluster_file = self.directory + "/cluster.json"
        self.coordinator_options = list(coordinator_options)
        self.processes = {}
        self.leader_index = 0
        self.run_command(
            "cluster",
            "init",
            "--file",
            self.cluster_file,
            "--hosts",
            ",".join(["127.0.0.1"] * coordinator_count),
            "--storage",
            self.directory + "/storage",
            "--base-port",
            find_base_port(3 * coordinator_count),
        )
        self.config = json.load(open(self.cluster_file))
        self.config["tls"] = False
        json.dump(self.config, open(self.cluster_file, "w"))
        self.token = hashlib.sha256(("lorvik-http:" + self.config["secret"]).encode()).hexdigest()
        for index in range(coordinator_count):
            self.start_coordinator(f"c{index}")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.kill_process(name)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments):
        result = subprocess.run([LORVIK, *map(str, arguments)], capture_output=True, text=True, timeout=170)
        if result.returncode != 0:
            raise SetupError(f"lorvik {arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout.strip()

    def start_process(self, name, arguments, environment=None, cluster_file=None):
        with open(f"{self.directory}/{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                [
                    LORVIK,
                    *map(str, arguments),
                    "--cluster",
                    cluster_file or self.cluster_file,
                    "--id",
                    name,
                    "--data-directory",
                    f"{self.directory}/{name}",
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.directory,
                env={**os.environ, **(environment or {})},
            )

    def start_coordinator(self, name):
        self.start_process(name, ["coordinator", *self.coordinator_options])

    def start_worker(
        self,
        name,
        host="127.0.0.1",
        thread_count=1,
        memory="256M",
        log_budget="256M",
        environment=None,
        cluster_file=None,
    ):
        self.start_process(
            name,
            [
                "worker",
                "--host",
                host,
                "--threads",
                thread_count,
                "--worker-memory",
                memory,
                "--log-budget",
                log_budget,
            ],
            environment,
            cluster_file,
        )

    def send_signal(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def kill_process(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def list_thread_names(self, name):
        names = []
        for path in glob.glob(f"/proc/{self.processes[name].pid}/task/*/comm"):
            try:
                names.append(open(path).read().strip())
            except OSError:
                pass
        return names

    def read_log(self, name):
        return open(f"{self.directory}/{name}.log", errors="replace").read()

    def call_api(self, method, path, body=None, timeout_seconds=60):
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        deadline = time.monotonic() + timeout_seconds
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while time.monotonic() < deadline:
            port = self.config["coordinators"][self.leader_index]["http_port"]
            request = urllib.request.Request(
                f"http://127.0.0.1:{port}/api/v1/{path}", data, {"Authorization": "Bearer " + self.token}, method=method
            )
            try:
                with opener.open(request, timeout=20) as response:
                    return json.load(response)
            except urllib.error.HTTPError as error:
                if error.code != 503:
                    raise SetupError(f"{method} {path} gave {error.code}: {error.read()}") from None
            except (OSError, ValueError):
                pass
            self.leader_index = (self.leader_index + 1) % len(self.config["coordinators"])
            time.sleep(0.05)
        raise SetupError(f"no leader answered {method} {path} in {timeout_seconds} s")

    def list_live_workers(self):
        return [worker for worker in self.call_api("GET", "cluster")["workers"] if worker["alive"]]

    def wait_for_workers(self, worker_count):
        wait_until(lambda: len(self.list_live_workers()) >= worker_count, 90, f"{worker_count} live workers")

    def upload_jar(self, jar_path):
        content = open(jar_path, "rb").read()
        return self.call_api("PUT", "jars/" + hashlib.sha256(content).hexdigest(), content)["location"]

    def upload_program(self, class_name, source):
        """Compiles source against lorvik-api, and returns the uploaded jar's location."""
        source_path = f"{self.directory}/{class_name}.java"
        open(source_path, "w").write(source)
        api_jar = glob.glob("lorvik-cli/target/launcher/lorvik-api-*.jar")[0]
        classes, jar_path = self.directory + "/classes", f"{self.directory}/{class_name}.jar"
        subprocess.run([find_jdk() + "/bin/javac", "-nowarn", "-cp", api_jar, "-d", classes, source_path], check=True)
        subprocess.run([find_jdk() + "/bin/jar", "cf", jar_path, "-C", classes, "."], check=True)
        return self.upload_jar(jar_path)

    def submit_job(self, output_name, **action):
        return self.call_api(
            "POST",
            "jobs",
            {"submission_key": output_name, "output_location": f"file:{self.directory}/{output_name}", **action},
        )["id"]

    def get_status(self, job_id):
        return self.call_api("GET", "jobs/" + job_id)

    def list_events(self, job_id, *event_types):
        events, has_more = [], True
        while has_more:
            page = self.call_api("GET", f"jobs/{job_id}/events?from={len(events)}")
            events += page["events"]
            has_more = page["has_more"]
        return [event for event in events if not event_types or event["type"] in event_types]

    def wait_for_end(self, job_id, timeout_seconds):
        """Returns the job's status once it is final, or the last status at the timeout."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            status = self.get_status(job_id)
            if status["state"] in FINAL_STATES or time.monotonic() > deadline:
                return status
            time.sleep(0.1)

    def run_job(self, output_name, timeout_seconds=120, **action):
        status = self.wait_for_end(self.submit_job(output_name, **action), timeout_seconds)
        if status["state"] != "COMPLETED":
            raise SetupError(f"job {output_name} is {status['state']}: {status['reason']}")
        return status


def run_main(check_promise):
    """check_promise(is_control) returns a description of the violation, or None."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violation = check_promise("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print("SETUP FAILED:", error)
        sys.exit(2)
    print("BUG: " + violation if violation else "OK: the promise holds")
    sys.exit(1 if violation else 0)
