"""Runs the client against real processes with TLS."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

import lorvik

LAUNCHER = Path(__file__).parents[2] / "bin" / "lorvik"


def run_command(*arguments: str | Path) -> str:
    return subprocess.check_output([LAUNCHER, *arguments], text=True, timeout=900)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("cluster")
    options = ["--workers=1", "--threads=1", "--coordinators=3", "--tls"]
    run_command("cluster", "start", "--directory", directory, *options)
    yield directory
    run_command("cluster", "stop", "--cluster", directory)


@pytest.fixture
def client(cluster: Path) -> Iterator[lorvik.Client]:
    with lorvik.Client(cluster) as client:
        yield client


@pytest.fixture
def edges(tmp_path: Path) -> Path:
    path = tmp_path / "edges %20.txt"
    path.write_text("1 2\n2 1\n")
    return path


def test_refuses_misspelled_parameter(client: lorvik.Client, edges: Path, tmp_path: Path) -> None:
    job_count = len(client.list_jobs())
    with pytest.raises(lorvik.RequestError, match="sorce"):
        client.submit_run("wcc", input=edges, output=tmp_path / "out", parameters={"sorce": 1})
    assert len(client.list_jobs()) == job_count


def test_derives_graphs(client: lorvik.Client, tmp_path: Path) -> None:
    (tmp_path / "links").write_text("http://a.org/1 http://b.org/\nhttp://a.org/2 http://c.org/\n")
    (tmp_path / "added").write_text("http://a.org/3 http://b.org/\n")
    pages, updated, hosts = tmp_path / "pages", tmp_path / "updated", tmp_path / "hosts"
    client.submit_import(input=tmp_path / "links", output=pages).wait_for_completion()
    client.submit_update(pages, add_edges=tmp_path / "added", output=updated).wait_for_completion()
    client.submit_contraction(updated, by="host", output=hosts).wait_for_completion()
    client.submit_export(hosts, output=tmp_path / "edges").wait_for_completion()
    client.submit_run(
        "bfs", input=hosts, output=tmp_path / "hops", parameters={"source": "b.org"}, reverse=True
    ).wait_for_completion()
    assert (tmp_path / "edges/part-00000").read_text() == "a.org\tb.org\t2.0\na.org\tc.org\t1.0\n"
    assert (tmp_path / "hops/part-00000").read_text().startswith("a.org\t1\nb.org\t0\n")


def test_refuses_certificate_of_another_secret(cluster: Path, tmp_path: Path) -> None:
    document = json.loads((cluster / "cluster.json").read_text())
    (tmp_path / "cluster.json").write_text(json.dumps(document | {"secret": "other"}))
    with (
        lorvik.Client(tmp_path) as client,
        pytest.raises(lorvik.AuthenticationError, match="certificate does not match"),
    ):
        client.list_jobs()


def test_cancels_job_after_timeout(client: lorvik.Client, edges: Path, tmp_path: Path) -> None:
    job = client.submit_run("wcc", input=edges, output=tmp_path / "out", fields={"min_workers": 2})
    with pytest.raises(TimeoutError):
        job.wait_for_completion(timeout=0)
    job.cancel()
    with pytest.raises(lorvik.JobFailedError, match="CANCELLED"):
        job.wait_for_completion(timeout=120)


def test_suspends_and_resumes_job(client: lorvik.Client, edges: Path, tmp_path: Path) -> None:
    job = client.submit_run(
        "pagerank",
        input=edges,
        output=tmp_path / "out",
        parameters={"iterations": 10},
        fields={"min_superstep_ms": 100},
        priority=-2,
        max_workers=1,
    )
    status = job.suspend()
    assert (status.is_suspended, status.priority, status.max_workers) == (True, -2, 1)
    next(each for each in job.follow_events() if getattr(each, "error_code", None) == "SUSPENDED")
    assert not job.resume().is_suspended
    assert job.wait_for_completion(timeout=120).superstep == 10


def test_follows_job_through_failover(
    cluster: Path,
    client: lorvik.Client,
    edges: Path,
    tmp_path: Path,
    capsys: pytest.CaptureFixture[str],
) -> None:
    output = tmp_path / "ranks"
    # The job cannot end before the second worker joins, which follows the leader's crash.
    job = client.submit_run(
        "pagerank",
        input=edges,
        output=output,
        parameters={"iterations": 5},
        fields={"min_workers": 2, "input.partition_count": 2},
    )
    stream = job.follow_events()
    events = [next(stream)]
    cluster_status = json.loads(run_command("cluster", "status", "--cluster", cluster, "--json"))
    leader = next(member for member in cluster_status["coordinators"] if member["role"] == "leader")
    os.kill(leader["pid"], signal.SIGKILL)
    assert not job.get_status().state.is_terminal
    run_command("cluster", "add-workers", "--cluster", cluster, "--count=1")

    status = job.wait_for_completion(progress=True, timeout=120)
    events += stream

    assert "5/5" in capsys.readouterr().err
    assert status.output == f"file:{output}"
    assert "".join(path.read_text() for path in sorted(output.glob("part-*"))) == "1\t0.5\n2\t0.5\n"
    assert events == list(job.follow_events())
    assert [event.type for event in events].count("superstep_completed") == 6
