"""Submits and follows jobs on a Lorvik cluster."""

from lorvik._client import Client
from lorvik._documents import Event, JobState, JobStatus, Row, Stage
from lorvik._errors import (
    AuthenticationError,
    ClusterUnavailableError,
    JobFailedError,
    LorvikError,
    RequestError,
)
from lorvik._job import Job

__all__ = [
    "AuthenticationError",
    "Client",
    "ClusterUnavailableError",
    "Event",
    "Job",
    "JobFailedError",
    "JobState",
    "JobStatus",
    "LorvikError",
    "RequestError",
    "Row",
    "Stage",
]
