"""Builds and submits job specifications."""

import copy
import hashlib
import json
import os
import re
import uuid
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal, Self, TypeAlias

from lorvik._cluster_file import read_cluster_file
from lorvik._connection import LeaderConnection
from lorvik._documents import JobStatus
from lorvik._job import Job

Location: TypeAlias = str | os.PathLike[str]

_MAX_JAR_BYTES = 256 << 20
_UPLOAD_WAIT_SECONDS = 20
_ALGORITHM_CLASSES = {
    "bfs": "org.lorvik.algorithms.BreadthFirstSearch",
    "cdlp": "org.lorvik.algorithms.LabelPropagation",
    "harmonic": "org.lorvik.algorithms.HarmonicCentrality",
    "louvain": "org.lorvik.algorithms.louvain.Louvain",
    "pagerank": "org.lorvik.algorithms.PageRank",
    "scc": "org.lorvik.algorithms.StrongComponents",
    "sssp": "org.lorvik.algorithms.ShortestPaths",
    "wcc": "org.lorvik.algorithms.ConnectedComponents",
}


class Client:
    """A connection to the cluster whose directory or cluster file is `cluster`.

    A request is retried on every coordinator until `failover_timeout` seconds have passed.
    """

    def __init__(self, cluster: Location, *, failover_timeout: float = 60) -> None:
        self._connection = LeaderConnection(read_cluster_file(Path(cluster)), failover_timeout)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections. Jobs continue."""
        self._connection.close()

    def submit_run(
        self,
        program: str,
        *,
        input: Location,
        output: Location,
        parameters: Mapping[str, str | int | float | bool] | None = None,
        jar: Location | None = None,
        undirected: bool = False,
        reverse: bool = False,
        output_format: Literal["tsv", "csv", "parquet"] = "tsv",
        fields: Mapping[str, object] | None = None,
        name: str = "",
        priority: int = 0,
        max_workers: int | None = None,
        submission_key: str | None = None,
    ) -> Job:
        """Runs `program`, which is a built-in algorithm's name or a class in the local `jar`.

        `fields` sets other fields of the API's RunSpec by dotted path, such as `top_count` or
        `input.partition_count`. The job preempts those with a lower `priority`, and leaves the
        workers beyond `max_workers` to the next job. See `submit_job` for `submission_key`.
        """
        if jar is None and "." not in program:
            if program not in _ALGORITHM_CLASSES:
                raise ValueError(
                    f"unknown algorithm {program!r}; choose one of {', '.join(_ALGORITHM_CLASSES)}"
                )
            program = _ALGORITHM_CLASSES[program]
        run: dict[str, Any] = {
            "input": {"location": _resolve_location(input), "undirected": undirected},
            "program": {
                "class_name": program,
                "jar_location": "" if jar is None else self.upload_jar(jar),
                "parameters": {
                    key: str(value).lower() if isinstance(value, bool) else str(value)
                    for key, value in (parameters or {}).items()
                },
            },
            "output_format": output_format,
        }
        if reverse:
            run["input"]["reverse"] = True
        return self._submit_action(
            "run", run, output, fields, name, submission_key, priority, max_workers
        )

    def submit_import(
        self,
        *,
        input: Location,
        output: Location,
        fields: Mapping[str, object] | None = None,
        name: str = "",
        submission_key: str | None = None,
    ) -> Job:
        """Imports an edge list, or filters or repartitions a stored graph.

        `fields` sets other fields of the API's InputSpec, such as `options.filter`.
        """
        action = {"location": _resolve_location(input)}
        return self._submit_action("import_graph", action, output, fields, name, submission_key)

    def submit_contraction(
        self,
        graph: Location,
        *,
        output: Location,
        by: Literal["host", "domain"] | None = None,
        mapping: Location | None = None,
        fields: Mapping[str, object] | None = None,
        name: str = "",
        submission_key: str | None = None,
    ) -> Job:
        """Merges the vertices with the same host, domain, or label in the table `mapping`."""
        tables = _describe_tables(mapping=mapping)
        action = {"location": _resolve_location(graph), "by": by or "", **tables}
        return self._submit_action("contract_graph", action, output, fields, name, submission_key)

    def submit_update(
        self,
        graph: Location,
        *,
        output: Location,
        add_edges: Location | None = None,
        remove_edges: Location | None = None,
        fields: Mapping[str, object] | None = None,
        name: str = "",
        submission_key: str | None = None,
    ) -> Job:
        """Writes a copy of `graph` without `remove_edges`, and then with `add_edges`."""
        tables = _describe_tables(add_edges=add_edges, remove_edges=remove_edges)
        action = {"location": _resolve_location(graph), **tables}
        return self._submit_action("update_graph", action, output, fields, name, submission_key)

    def submit_export(
        self,
        graph: Location,
        *,
        output: Location,
        output_format: Literal["tsv", "csv", "parquet"] = "tsv",
        name: str = "",
        submission_key: str | None = None,
    ) -> Job:
        """Writes `graph` as an edge list."""
        action = {"location": _resolve_location(graph), "output_format": output_format}
        return self._submit_action("export_graph", action, output, None, name, submission_key)

    def _submit_action(
        self,
        action_name: str,
        action: dict[str, Any],
        output: Location,
        fields: Mapping[str, object] | None,
        name: str,
        submission_key: str | None,
        priority: int = 0,
        max_workers: int | None = None,
    ) -> Job:
        # A parent sorts before its dotted children, so it cannot replace them.
        for path, value in sorted((fields or {}).items()):
            _set_field(action, path, copy.deepcopy(value))
        spec: dict[str, object] = {
            "name": name,
            "output_location": _resolve_location(output),
            action_name: _resolve_locations(action),
        }
        # The coordinator of an earlier release refuses these fields.
        if priority != 0:
            spec["priority"] = priority
        if max_workers is not None:
            spec["max_workers"] = max_workers
        return self.submit_job(spec, submission_key=submission_key)

    def submit_job(self, spec: Mapping[str, object], *, submission_key: str | None = None) -> Job:
        """Submits any JobSpec of the HTTP API, such as a generator.

        A second submission with the same `submission_key` and `spec` returns the first job.
        Raises ValueError if `spec` has another key.
        """
        spec_key = spec.get("submission_key")
        if submission_key and spec_key and submission_key != spec_key:
            raise ValueError(f"submission_key is {submission_key!r}, but spec has {spec_key!r}")
        key = submission_key or spec_key or str(uuid.uuid4())
        body = json.dumps({**spec, "submission_key": key})
        return self.get_job(self._connection.send_request("POST", "jobs", body.encode())["id"])

    def upload_jar(self, jar: Location) -> str:
        """Stores a local jar in the cluster, and returns its `jar_location`."""
        path = Path(jar)
        if path.stat().st_size > _MAX_JAR_BYTES:
            raise ValueError(f"jar {path} exceeds the limit of {_MAX_JAR_BYTES} bytes")
        content = path.read_bytes()
        digest = hashlib.sha256(content).hexdigest()
        # Finds the leader with the shorter timeout, so that followers do not receive the jar.
        self._connection.send_request("GET", "leader")
        document = self._connection.send_request(
            "PUT", f"jars/{digest}", content, server_wait_seconds=_UPLOAD_WAIT_SECONDS
        )
        return str(document["location"])

    def get_job(self, job_id: str) -> Job:
        """Returns a handle without checking that the job exists."""
        return Job(self._connection, job_id)

    def list_jobs(self) -> list[JobStatus]:
        """Returns the retained jobs in submission order."""
        documents = self._connection.send_request("GET", "jobs")
        return [JobStatus.model_validate(document) for document in documents]


def _resolve_location(location: Location) -> str:
    """Makes a local path absolute. A location is literal text, so nothing is percent-encoded."""
    text = os.fspath(location)
    if not text:
        raise ValueError("the location is empty")
    return text if re.match(r"[a-zA-Z][a-zA-Z0-9+.-]*:/", text) else str(Path(text).absolute())


def _describe_tables(**locations: Location | None) -> dict[str, dict[str, str]]:
    """Returns a TableSpec for each location that is set."""
    return {
        name: {"location": _resolve_location(location)}
        for name, location in locations.items()
        if location is not None
    }


def _set_field(document: dict[str, Any], path: str, value: object) -> None:
    *parent_names, name = path.split(".")
    for parent_name in parent_names:
        document = document.setdefault(parent_name, {})
    document[name] = value


def _resolve_locations(document: Mapping[str, Any]) -> dict[str, Any]:
    """Makes the location fields of an action absolute, and the path objects in its maps."""
    resolved = dict(document)
    for name, value in document.items():
        if isinstance(value, Mapping) and name not in ("parameters", "options"):
            resolved[name] = _resolve_locations(value)
        elif isinstance(value, Mapping):
            resolved[name] = {
                key: _resolve_location(item) if isinstance(item, os.PathLike) else item
                for key, item in value.items()
            }
        elif value and name.lower().endswith("location"):
            resolved[name] = _resolve_location(value)
    return resolved
