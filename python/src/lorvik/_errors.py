"""The exceptions that the client raises."""

from lorvik._documents import JobStatus


class LorvikError(Exception):
    """The base class of the client's exceptions."""


class AuthenticationError(LorvikError):
    """The coordinators do not have the cluster file's secret."""


class ClusterUnavailableError(LorvikError):
    """No leader answered within `failover_timeout`. The request may still have taken effect."""


class RequestError(LorvikError):
    """The leader refused a request with the HTTP status `status_code`."""

    def __init__(self, message: str, status_code: int) -> None:
        super().__init__(message, status_code)
        self.status_code = status_code

    def __str__(self) -> str:
        return str(self.args[0])


class JobFailedError(LorvikError):
    """A job failed or was cancelled. `status` is its final status."""

    def __init__(self, status: JobStatus) -> None:
        super().__init__(status)
        self.status = status

    def __str__(self) -> str:
        message = f"job {self.status.id} is {self.status.state}"
        return f"{message}: {self.status.reason}" if self.status.reason else message
