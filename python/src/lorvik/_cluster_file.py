"""A cluster's addresses, and the credentials that are derived from its secret."""

import hashlib
from pathlib import Path
from typing import Literal

from cryptography.hazmat.primitives.asymmetric import ec
from pydantic import BaseModel, Field, SecretStr, StrictBool, ValidationError

from lorvik._errors import LorvikError


class Coordinator(BaseModel, frozen=True):
    id: str
    host: str
    http_port: int = Field(ge=1, le=65535)


class ClusterFile(BaseModel, frozen=True, extra="forbid"):
    format_version: Literal[1]
    id: str | None = None
    storage: str | None = None
    secret: SecretStr
    coordinators: list[Coordinator] = Field(min_length=1)
    tls: StrictBool = False
    plain_frames: StrictBool = False

    def derive_token(self) -> str:
        return self._hash_secret("lorvik-http:").hex()

    def derive_public_key(self) -> ec.EllipticCurvePublicKey:
        """Returns the key of the HTTP API's certificate, as the server's HttpTls derives it."""
        curve = ec.SECP256R1()
        seed = int.from_bytes(self._hash_secret("lorvik-http-key:"))
        return ec.derive_private_key(seed % (curve.group_order - 1) + 1, curve).public_key()

    def _hash_secret(self, prefix: str) -> bytes:
        return hashlib.sha256((prefix + self.secret.get_secret_value()).encode()).digest()


def read_cluster_file(path: Path) -> ClusterFile:
    """Reads a cluster file, or the one inside a cluster directory."""
    file = path / "cluster.json" if path.is_dir() else path
    try:
        return ClusterFile.model_validate_json(file.read_bytes())
    except OSError as error:
        raise LorvikError(f"cannot read cluster file {file}: {error.strerror}") from error
    except ValidationError as error:
        detail = error.errors()[0]
        field = ".".join(map(str, detail["loc"])) or "content"
        # The ValidationError's message quotes the input, which includes the secret.
        raise LorvikError(f"invalid cluster file {file}: {field}: {detail['msg']}") from None
