"""Sends idempotent requests to the current leader, and retries them through a failover."""

import ssl
import time
from http import HTTPStatus
from typing import Any

import httpx
from cryptography import x509

from lorvik._cluster_file import ClusterFile, Coordinator
from lorvik._errors import AuthenticationError, ClusterUnavailableError, RequestError

_INITIAL_TIMEOUT_SECONDS = 3.0
_MIN_RETRY_TIMEOUT_SECONDS = 1.0
_RETRY_DELAY_SECONDS = 0.1


class LeaderConnection:
    def __init__(self, cluster: ClusterFile, failover_timeout: float) -> None:
        self._cluster = cluster
        self._failover_timeout = failover_timeout
        self._leader = cluster.coordinators[0]
        # Trusts nothing until _load_certificate has succeeded.
        self._tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._has_certificate = False
        self._http_client = httpx.Client(
            headers={"Authorization": f"Bearer {cluster.derive_token()}"},
            verify=self._tls_context,
            trust_env=False,
        )

    def close(self) -> None:
        self._http_client.close()

    def send_request(
        self, method: str, path: str, body: bytes = b"", server_wait_seconds: float = 0
    ) -> Any:
        """Returns the leader's JSON response, which it may delay by `server_wait_seconds`."""
        start_time = time.monotonic()
        deadline = start_time + self._failover_timeout
        min_seconds = _INITIAL_TIMEOUT_SECONDS
        while True:
            # Timeouts grow with the elapsed time, so that a slow leader is eventually awaited.
            max_seconds = _INITIAL_TIMEOUT_SECONDS + (time.monotonic() - start_time) / 2
            errors: dict[Coordinator, Exception] = {}
            for coordinator in dict.fromkeys([self._leader, *self._cluster.coordinators]):
                # The round continues after the deadline, because any coordinator may now lead.
                seconds = max(min_seconds, min(max_seconds, deadline - time.monotonic()))
                timeout = httpx.Timeout(seconds + server_wait_seconds, connect=seconds)
                try:
                    return self._call_coordinator(coordinator, method, path, body, timeout)
                except (
                    httpx.TransportError,
                    OSError,
                    AuthenticationError,
                    ClusterUnavailableError,
                ) as error:
                    errors[coordinator] = error
            self._check_retryable(errors, time.monotonic() - start_time)
            min_seconds = _MIN_RETRY_TIMEOUT_SECONDS
            time.sleep(_RETRY_DELAY_SECONDS)

    def _check_retryable(self, errors: dict[Coordinator, Exception], elapsed: float) -> None:
        details = "; ".join(
            f"{coordinator.id} at {coordinator.host}:{coordinator.http_port}: {error}"
            for coordinator, error in errors.items()
        )
        error_types = {type(error) for error in errors.values()}
        # One rejection may come from another cluster that has taken a dead member's port.
        if AuthenticationError in error_types and ClusterUnavailableError not in error_types:
            raise AuthenticationError(f"the cluster file's secret is wrong ({details})")
        if elapsed >= self._failover_timeout:
            raise ClusterUnavailableError(
                f"no leader answered within failover_timeout={self._failover_timeout} s ({details})"
            )

    def _call_coordinator(
        self, coordinator: Coordinator, method: str, path: str, body: bytes, timeout: httpx.Timeout
    ) -> Any:
        host = coordinator.host.strip("[]")
        if self._cluster.tls and not self._has_certificate:
            self._load_certificate(host, coordinator.http_port)
        scheme = "https" if self._cluster.tls else "http"
        url = httpx.URL(scheme=scheme, host=host, port=coordinator.http_port).join(
            f"/api/v1/{path}"
        )
        response = self._http_client.request(method, url, content=body, timeout=timeout)
        try:
            document = response.json()
            message = None if response.is_success else document["error"]
        except (ValueError, LookupError, TypeError) as error:
            raise ConnectionError(
                f"HTTP status {response.status_code} from a server that is not a coordinator"
            ) from error
        if response.status_code == HTTPStatus.UNAUTHORIZED:
            raise AuthenticationError(message)
        if response.status_code == HTTPStatus.SERVICE_UNAVAILABLE:
            raise ClusterUnavailableError(message)
        self._leader = coordinator
        if message is not None:
            raise RequestError(message, response.status_code)
        return document

    def _load_certificate(self, host: str, port: int) -> None:
        """Trusts the server's certificate if it has the derived key. Sends no token."""
        pem = ssl.get_server_certificate((host, port), timeout=_INITIAL_TIMEOUT_SECONDS)
        public_key = x509.load_pem_x509_certificate(pem.encode()).public_key()
        if public_key != self._cluster.derive_public_key():
            raise AuthenticationError("its certificate does not match the secret")
        self._tls_context.load_verify_locations(cadata=pem)
        self._has_certificate = True
