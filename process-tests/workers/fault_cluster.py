"""Starts a Lorvik cluster of separate processes, injects faults, and records every HTTP request.

The cluster file comes from `lorvik cluster init`, so every connection uses TLS. With
has_separate_hosts, each worker runs in a network namespace of its own; that needs root, `unshare`,
`nsenter`, `ip` and `nft`, and a call of enter_private_network() at the start of the script.
"""

import ctypes
import hashlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path

PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)
FINAL_STATES = ("COMPLETED", "FAILED", "CANCELLED")
COORDINATOR_ADDRESS = "10.77.0.1"
NAMESPACE_VARIABLE = "LORVIK_SCRIPT_PARENT_NETWORK"


class SetupError(Exception):
    """The script could not set up its trigger."""


def wait_until(predicate, timeout_seconds, interval_seconds=0.01):
    """Returns the first true result of predicate, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            return None
        time.sleep(interval_seconds)
    return result


def require_condition(predicate, timeout_seconds, description):
    result = wait_until(predicate, timeout_seconds)
    if not result:
        raise SetupError(f"timeout of {timeout_seconds} s while waiting for {description}")
    return result


def set_parent_death_signal():
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def run_command(*arguments, input_text=None):
    result = subprocess.run(list(map(str, arguments)), input=input_text, text=True, capture_output=True)
    if result.returncode != 0:
        raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def is_in_private_network():
    return os.environ.get(NAMESPACE_VARIABLE) not in (None, os.readlink("/proc/self/ns/net"))


def enter_private_network():
    """Executes the script again in a new network namespace, which ends with the script."""
    if not is_in_private_network():
        run_command("unshare", "--net", "true")
        os.environ[NAMESPACE_VARIABLE] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])


def run_script(check_promise):
    """Calls check_promise(is_control), which returns a list of violations, and exits with the verdict."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violations = check_promise("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in violations) or "OK: the promise holds")
    sys.exit(1 if violations else 0)


class Cluster:
    """Coordinators on one host and any number of workers, as child processes."""

    STARTS_NEW_SESSIONS = False

    def __init__(
        self,
        has_separate_hosts=False,
        thread_count=1,
        worker_memory="512M",
        log_budget="1G",
        coordinator_count=1,
        keeps_directory=False,
    ):
        self.launcher = Path.cwd() / "bin" / "lorvik"
        self.directory = Path(tempfile.mkdtemp(prefix="lorvik-faults-"))
        self.has_separate_hosts, self.keeps_directory = has_separate_hosts, keeps_directory
        self.worker_options = ["--threads", thread_count, "--worker-memory", worker_memory, "--log-budget", log_budget]
        self.coordinator_ids = [f"c{index}" for index in range(coordinator_count)]
        self.leader_id = "c0"
        self.cluster_file = self.directory / "cluster.json"
        self.processes, self.namespace_holders, self.addresses = {}, {}, {"c0": COORDINATOR_ADDRESS}
        self.connections = threading.local()
        self.history_lock = threading.Lock()
        self.history = open(self.directory / "history.jsonl", "w")

    def __enter__(self):
        try:
            self.start_coordinators()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in [*self.processes.values(), *self.namespace_holders.values()]:
            process.kill()
            process.wait()
        self.history.close()
        if self.keeps_directory or "--keep" in sys.argv:
            print(f"logs and history.jsonl are in {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def start_coordinators(self):
        (self.directory / "logs").mkdir()
        host = "127.0.0.1"
        if self.has_separate_hosts:
            if not is_in_private_network():
                raise SetupError("has_separate_hosts requires enter_private_network()")
            host = COORDINATOR_ADDRESS
            run_command(
                "ip",
                "-batch",
                "-",
                input_text=(
                    f"link set lo up\nlink add br0 address 02:00:00:00:00:01 type bridge\n"
                    f"addr add {host}/24 dev br0\nlink set br0 up\n"
                ),
            )
        run_command(
            self.launcher,
            "cluster",
            "init",
            "--file",
            self.cluster_file,
            "--hosts",
            ",".join([host] * len(self.coordinator_ids)),
            "--storage",
            self.directory / "storage",
            "--base-port",
            self.find_free_ports(host),
        )
        content = json.loads(self.cluster_file.read_text())
        self.token = hashlib.sha256(("lorvik-http:" + content["secret"]).encode()).hexdigest()
        self.http_addresses = {each["id"]: (host, each["http_port"]) for each in content["coordinators"]}
        for coordinator_id in self.coordinator_ids:
            self.start_process(coordinator_id, "coordinator")
        self.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls_context.check_hostname = False
        self.tls_context.load_verify_locations(
            cadata=run_command(self.launcher, "cluster", "certificate", "--cluster", self.cluster_file)
        )

    def find_free_ports(self, host):
        while True:
            first_port = random.SystemRandom().randrange(2000, 11900)
            try:
                for port in range(first_port, first_port + 3 * len(self.coordinator_ids)):
                    with socket.socket() as listener:
                        listener.bind((host, port))
                return first_port
            except OSError:
                continue

    def record_entry(self, **entry):
        with self.history_lock:
            self.history.write(json.dumps({"time": round(time.time(), 3), **entry}) + "\n")

    def start_process(self, process_id, role, options=(), prefix=(), directory_name=None):
        arguments = [
            *prefix,
            self.launcher,
            role,
            "--cluster",
            self.cluster_file,
            "--id",
            process_id,
            "--data-directory",
            self.directory / "data" / (directory_name or process_id),
            *options,
        ]
        with open(self.directory / "logs" / f"{process_id}.log", "a") as log:
            self.processes[process_id] = subprocess.Popen(
                list(map(str, arguments)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.directory,
                start_new_session=self.STARTS_NEW_SESSIONS,
                preexec_fn=set_parent_death_signal,
            )
        self.record_entry(start=process_id, pid=self.processes[process_id].pid)

    def get_host_prefix(self, worker_id):
        """Returns the command prefix that enters the host of worker_id. The coordinators share the script's host."""
        if not is_in_private_network():
            raise SetupError("separate hosts require enter_private_network()")
        if worker_id in self.coordinator_ids:
            return []
        if worker_id not in self.namespace_holders:
            holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"], preexec_fn=set_parent_death_signal)
            self.namespace_holders[worker_id] = holder
            require_condition(
                lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
                10,
                "a network namespace",
            )
            number = len(self.namespace_holders) + 1
            self.addresses[worker_id] = f"10.77.0.{number}"
            run_command(
                "ip",
                "-batch",
                "-",
                input_text=(
                    f"link add veth{number} type veth peer name eth0 netns {holder.pid}\n"
                    f"link set veth{number} master br0 up\n"
                ),
            )
            run_command(
                *self.get_host_prefix(worker_id),
                "ip",
                "-batch",
                "-",
                input_text=(f"link set lo up\naddr add 10.77.0.{number}/24 dev eth0\nlink set eth0 up\n"),
            )
        return ["nsenter", f"--net=/proc/{self.namespace_holders[worker_id].pid}/ns/net"]

    def set_firewall(self, worker_id, input_rules=(), output_rules=()):
        """Replaces the nftables rules in the network namespace of worker_id."""
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0;\n" + "\n".join(rules) + "\n}\n"
            for hook, rules in (("input", input_rules), ("output", output_rules))
        )
        run_command(
            *self.get_host_prefix(worker_id),
            "nft",
            "-f",
            "-",
            input_text=f"table ip faults\ndelete table ip faults\ntable ip faults {{\n{chains}}}\n",
        )
        self.record_entry(firewall=worker_id, input=list(input_rules), output=list(output_rules))

    def start_worker(self, worker_id):
        if self.has_separate_hosts:
            self.start_process(
                worker_id, "worker", [*self.worker_options, "--port", 7410], self.get_host_prefix(worker_id)
            )
        else:
            self.start_process(worker_id, "worker", self.worker_options)

    def start_workers(self, worker_ids):
        """Starts the workers, and returns once all have registered."""
        for worker_id in worker_ids:
            self.start_worker(worker_id)
        self.wait_for_registration(worker_ids)

    def wait_for_registration(self, worker_ids):
        pids = {self.processes[each].pid for each in worker_ids}
        require_condition(lambda: pids <= {each["pid"] for each in self.get_live_workers()}, 60, "the workers")

    def send_signal(self, process_id, signal_number):
        self.record_entry(signal=signal.Signals(signal_number).name, process=process_id)
        self.processes[process_id].send_signal(signal_number)

    def kill_processes(self, process_ids):
        for process_id in process_ids:
            self.send_signal(process_id, signal.SIGKILL)
        for process_id in process_ids:
            self.processes[process_id].wait()

    def send_request(self, coordinator_id, method, path, body):
        """Returns (HTTP status, JSON body), with status 0 for a connection error or a timeout."""
        start_time = time.time()
        connection = getattr(self.connections, coordinator_id, None) or http.client.HTTPSConnection(
            *self.http_addresses[coordinator_id], timeout=15, context=self.tls_context
        )
        setattr(self.connections, coordinator_id, connection)
        try:
            connection.request(
                method,
                "/api/v1/" + path,
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": "Bearer " + self.token},
            )
            response = connection.getresponse()
            status, answer = response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            status, answer = 0, {"error": repr(error)}
        self.record_entry(
            request=f"{method} {path}",
            start_time=round(start_time, 3),
            body=body if isinstance(body, dict) else None,
            status=status,
            answer=answer,
        )
        return status, answer

    def call_leader(self, method, path, body=None):
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            for coordinator_id in sorted(self.coordinator_ids, key=lambda each: each != self.leader_id):
                status, answer = self.send_request(coordinator_id, method, path, body)
                if status == 200:
                    self.leader_id = coordinator_id
                    return answer
                if status not in (0, 503):
                    raise SetupError(f"{method} {path} returned {status}: {answer}")
            time.sleep(0.05)
        raise SetupError(f"no leader answered {method} {path} within 60 s")

    def get_live_workers(self):
        return [each for each in self.call_leader("GET", "cluster")["workers"] if each["alive"]]

    def get_status(self, job_id):
        return self.call_leader("GET", f"jobs/{job_id}")

    def get_owners(self, job_id):
        """Returns the partition ids by worker id, in the order of the workers' first partitions."""
        owners = {}
        for partition in self.get_status(job_id)["partitions"]:
            owners.setdefault(partition["worker"], []).append(partition["id"])
        return owners

    def get_events(self, job_id, event_type=None):
        events, page = [], {"has_more": True, "next_index": 0}
        while page["has_more"]:
            page = self.call_leader("GET", f"jobs/{job_id}/events?from={page['next_index']}")
            events += page["events"]
        return [each for each in events if event_type in (None, each["type"])]

    def wait_for_event(self, job_id, event_type, first_index, timeout_seconds=60):
        """Returns the first event of event_type from first_index on, as soon as it exists."""
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            page = self.call_leader("GET", f"jobs/{job_id}/events?from={first_index}&wait_ms=1000")
            for event in page["events"]:
                if event["type"] == event_type:
                    return event
            if page["ended"]:
                break
            first_index = page["next_index"]
        raise SetupError(f"no event {event_type} within {timeout_seconds} s")

    def upload_program(self, class_name, source):
        """Compiles one class against the checkout's lorvik-api, and returns its ProgramSpec."""
        homes = [Path(os.environ.get("JAVA_HOME", "")), *sorted(Path("/usr/lib/jvm").glob("*"))]
        jdk = next(
            home
            for home in homes
            if (home / "release").is_file() and 'JAVA_VERSION="25' in (home / "release").read_text()
        )
        api_jar = next(Path.cwd().glob("lorvik-cli/target/launcher/lorvik-api-*.jar"))
        source_file, classes, jar = (
            self.directory / f"{class_name}{suffix}" for suffix in (".java", "-classes", ".jar")
        )
        source_file.write_text(source)
        run_command(jdk / "bin/javac", "-cp", api_jar, "-d", classes, source_file)
        run_command(jdk / "bin/jar", "cf", jar, "-C", classes, ".")
        content = jar.read_bytes()
        location = self.call_leader("PUT", "jars/" + hashlib.sha256(content).hexdigest(), content)["location"]
        return {"class_name": class_name, "jar_location": location}

    def print_events(
        self, job_id, skipped_types=("superstep_completed", "peer_checkpoint_committed", "checkpoint_committed")
    ):
        events = self.get_events(job_id)
        for event in events:
            if event["type"] not in skipped_types:
                fields = {key: value for key, value in event.items() if key not in ("type", "time_ms")}
                seconds = (event["time_ms"] - events[0]["time_ms"]) / 1000
                print(f"  {seconds:7.2f} s {event['type']} {json.dumps(fields)[:300]}")

    def submit_job(self, output_name, **action):
        return self.call_leader(
            "POST",
            "jobs",
            {"submission_key": uuid.uuid4().hex, "output_location": f"file:{self.directory / output_name}", **action},
        )["id"]

    def submit_pagerank(self, output_name, graph_location, iteration_count, **run_options):
        program = {"class_name": "org.lorvik.algorithms.PageRank", "parameters": {"iterations": str(iteration_count)}}
        return self.submit_job(
            output_name, run={"input": {"location": graph_location}, "program": program, **run_options}
        )

    def wait_for_superstep(self, job_id, superstep, timeout_seconds=60):
        require_condition(
            lambda: self.get_status(job_id)["superstep"] >= superstep, timeout_seconds, f"superstep {superstep}"
        )

    def wait_for_end(self, job_id, timeout_seconds=120):
        wait_until(lambda: self.get_status(job_id)["state"] in FINAL_STATES, timeout_seconds, 0.05)
        return self.get_status(job_id)

    def find_hang(self, job_id, max_stall_seconds):
        """Waits until the job ends or pauses. Returns a violation if it makes no progress for max_stall_seconds."""
        last_progress, progress_time = None, 0
        while (status := self.get_status(job_id))["state"] not in ("PAUSED", *FINAL_STATES):
            if (status["superstep"], status["stage"]) != last_progress:
                last_progress, progress_time = (status["superstep"], status["stage"]), time.monotonic()
            if time.monotonic() - progress_time > max_stall_seconds:
                self.print_events(job_id)
                return [
                    f"the job is {status['state']} with reason={status['reason']}, and has stayed at superstep "
                    f"{status['superstep']} for {max_stall_seconds} s with {len(self.get_live_workers())} live workers"
                ]
            time.sleep(0.5)
        self.print_events(job_id)
        return []

    def generate_graph(self, name="graph", **options):
        """Generates a stored graph, and returns its location."""
        specification = {
            "model": "web",
            "vertex_count": 50_000,
            "edge_count": 400_000,
            "partition_count": 24,
            "stored_graph": True,
            **options,
        }
        status = self.wait_for_end(self.submit_job(name, generate=specification))
        if status["state"] != "COMPLETED":
            raise SetupError(f"generate is {status['state']}: {status['reason']}")
        return f"file:{self.directory / name}"

    def hash_output(self, output_name):
        digest = hashlib.sha256()
        root = self.directory / output_name
        for path in sorted(root.rglob("*")):
            digest.update(str(path.relative_to(root)).encode() + (path.read_bytes() if path.is_file() else b""))
        return digest.hexdigest()


def find_healthy_rollbacks(events, faulty_worker_ids):
    """Returns (recovery_started event, partition ids) for each recovery of partitions that no faulty worker lost."""
    lost_partitions, rollbacks = set(), []
    for event in events:
        if event["type"] == "worker_lost" and event["worker"] in faulty_worker_ids:
            lost_partitions.update(event["partitions"])
        elif event["type"] == "recovery_completed":
            lost_partitions.difference_update(event["recomputed_partitions"])
        elif event["type"] == "recovery_started":
            restored = {partition for partitions in event["assignments"].values() for partition in partitions}
            if restored - lost_partitions:
                rollbacks.append((event, sorted(restored - lost_partitions)))
    return rollbacks


def select_cases(cases):
    """Returns the items of cases that the command line names, or all of them."""
    return [item for item in cases.items() if item[0] in sys.argv] or list(cases.items())
