"""Checks retries and errors against scripted HTTP servers on loopback."""

import json
import pickle
import threading
import traceback
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace

import httpx
import pytest

import lorvik

SECRET = "test-secret"
DISCONNECT = 0
NO_RESPONSE = -1


class ScriptedServer(ThreadingHTTPServer):
    """Answers with each of `statuses` in turn, and repeats the last."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), ScriptedHandler)
        self.statuses = [503]
        self.bodies: list[bytes] = []


class ScriptedHandler(BaseHTTPRequestHandler):
    server: ScriptedServer

    def do_POST(self) -> None:
        self.server.bodies.append(self.rfile.read(int(self.headers["Content-Length"])))
        statuses = self.server.statuses
        status = statuses.pop(0) if len(statuses) > 1 else statuses[0]
        if status == NO_RESPONSE:
            self.rfile.read()  # Returns when the client disconnects.
        elif status != DISCONNECT:
            self.send_response(status)
            self.end_headers()
            self.wfile.write(b'{"id": "j"}' if status == 200 else b'{"error": "scripted"}')


@pytest.fixture
def servers(tmp_path: Path) -> Iterator[list[ScriptedServer]]:
    """Starts two servers, and writes their cluster file to `tmp_path`."""
    servers = [ScriptedServer(), ScriptedServer()]
    coordinators = [
        {"id": f"c{index}", "host": "127.0.0.1", "http_port": server.server_port}
        for index, server in enumerate(servers)
    ]
    cluster = {"format_version": 1, "secret": SECRET, "coordinators": coordinators}
    (tmp_path / "cluster.json").write_text(json.dumps(cluster))
    for server in servers:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
    yield servers
    for server in servers:
        server.shutdown()
        server.server_close()


def submit_job(cluster: Path, failover_timeout: float = 60) -> str:
    with lorvik.Client(cluster, failover_timeout=failover_timeout) as client:
        return client.submit_run(
            "pagerank", input="a %20b", output="s3://b/o", parameters={"weighted": True}
        ).id


@pytest.mark.parametrize("failure", [DISCONNECT, NO_RESPONSE, 503, 401])
def test_repeats_same_submission_on_next_leader(
    servers: list[ScriptedServer], tmp_path: Path, failure: int
) -> None:
    servers[0].statuses = [failure, DISCONNECT]
    servers[1].statuses = [503, 200]
    assert submit_job(tmp_path) == "j"
    assert set(servers[1].bodies) == {servers[0].bodies[0]}


def test_encodes_locations_and_parameters(servers: list[ScriptedServer], tmp_path: Path) -> None:
    servers[0].statuses = [200]
    submit_job(tmp_path)
    spec = json.loads(servers[0].bodies[0])
    assert spec["output_location"] == "s3://b/o"
    assert spec["run"]["input"]["location"] == f"{Path.cwd()}/a %20b"
    assert spec["run"]["program"]["parameters"] == {"weighted": "true"}


def test_leaves_fields_unchanged(servers: list[ScriptedServer], tmp_path: Path) -> None:
    servers[0].statuses = [200]
    options = {"header": "true"}
    fields = [("input.options", options), ("input.options.filter", "a=1")]
    with lorvik.Client(tmp_path) as client:
        for ordered_fields in (fields, fields[::-1]):
            client.submit_run("wcc", input="i", output="o", fields=dict(ordered_fields))
            sent_options = json.loads(servers[0].bodies[-1])["run"]["input"]["options"]
            assert sent_options == {"header": "true", "filter": "a=1"}
    assert options == {"header": "true"}


def test_resolves_locations_in_fields(servers: list[ScriptedServer], tmp_path: Path) -> None:
    servers[0].statuses = [200]
    fields = {
        "input.vertex_file_location": "vertices.txt",
        "program.source_file": {"location": "seeds.txt"},
        "program.parameters.location": "north",
    }
    with lorvik.Client(tmp_path) as client:
        client.submit_run("bfs", input="i", output="o", fields=fields)
    run = json.loads(servers[0].bodies[-1])["run"]
    assert run["input"]["vertex_file_location"] == str(Path.cwd() / "vertices.txt")
    assert run["program"]["source_file"]["location"] == str(Path.cwd() / "seeds.txt")
    assert run["program"]["parameters"] == {"location": "north"}


def test_refuses_two_submission_keys(servers: list[ScriptedServer], tmp_path: Path) -> None:
    servers[0].statuses = [200]
    with lorvik.Client(tmp_path) as client:
        with pytest.raises(ValueError, match=r"'night-2'.*'template'"):
            client.submit_job({"submission_key": "template"}, submission_key="night-2")
        client.submit_job({"submission_key": ""}, submission_key="night-2")
    assert [json.loads(body) for body in servers[0].bodies] == [{"submission_key": "night-2"}]


def test_does_not_retry_refused_request(servers: list[ScriptedServer], tmp_path: Path) -> None:
    servers[0].statuses = [409, 200]
    with pytest.raises(lorvik.RequestError, match=r"^scripted$") as error:
        submit_job(tmp_path)
    assert pickle.loads(pickle.dumps(error.value)).status_code == 409


def test_reports_wrong_secret(servers: list[ScriptedServer], tmp_path: Path) -> None:
    servers[0].statuses = [DISCONNECT]
    servers[1].statuses = [401]
    with pytest.raises(lorvik.AuthenticationError):
        submit_job(tmp_path)


@pytest.mark.usefixtures("servers")
def test_names_each_coordinator_after_timeout(tmp_path: Path) -> None:
    with pytest.raises(lorvik.ClusterUnavailableError, match=r"c0 at .*scripted.*c1 at "):
        submit_job(tmp_path, failover_timeout=0)


@pytest.mark.usefixtures("servers")
@pytest.mark.parametrize("failover_timeout", [10, 30, 60, 120])
def test_stops_at_failover_timeout_without_responses(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, failover_timeout: int
) -> None:
    delays: list[float] = []

    def raise_timeout(*_arguments: object, timeout: httpx.Timeout, **_options: object) -> None:
        assert timeout.connect is not None
        delays.append(timeout.connect)
        message = "timed out"
        raise httpx.ConnectTimeout(message)

    clock = SimpleNamespace(monotonic=lambda: sum(delays), sleep=delays.append)
    monkeypatch.setattr("lorvik._connection.time", clock)
    monkeypatch.setattr(httpx.Client, "request", raise_timeout)
    with pytest.raises(lorvik.ClusterUnavailableError):
        submit_job(tmp_path, failover_timeout)
    # Each of the two coordinators may get one second after the deadline.
    assert failover_timeout <= sum(delays) <= failover_timeout + 2.1


def test_omits_secret_from_cluster_file_error(tmp_path: Path) -> None:
    (tmp_path / "cluster.json").write_text(json.dumps({"secret": SECRET}))
    with pytest.raises(lorvik.LorvikError, match="format_version") as error:
        lorvik.Client(tmp_path)
    assert SECRET not in "".join(traceback.format_exception(error.value))


@pytest.mark.usefixtures("servers")
@pytest.mark.parametrize(("name", "value"), [("TLS", True), ("tls", "no")])
def test_refuses_ambiguous_tls_field(tmp_path: Path, name: str, value: object) -> None:
    file = tmp_path / "cluster.json"
    file.write_text(json.dumps({**json.loads(file.read_text()), name: value}))
    with pytest.raises(lorvik.LorvikError, match=f"json: {name}: "):
        lorvik.Client(tmp_path)
