"""The client's certificate files, which may be renewed while it runs."""

import contextlib
import ssl
from dataclasses import dataclass, field, replace
from pathlib import Path

CERTIFICATE_HAS_EXPIRED = 10  # OpenSSL's X509_V_ERR_CERT_HAS_EXPIRED.


@dataclass(frozen=True)
class Credentials:
    ca_pem: bytes
    key_pem: bytes
    certificate_pem: bytes
    # For handshakes with the ssl module. None if it cannot load the files.
    tls_context: ssl.SSLContext | None = field(default=None, compare=False)


def read_files(directory: Path) -> Credentials:
    names = ("ca.crt", "client.key", "client.crt")
    ca_pem, key_pem, certificate_pem = ((directory / name).read_bytes() for name in names)
    return Credentials(ca_pem, key_pem, certificate_pem)


def add_tls_context(directory: Path, credentials: Credentials) -> Credentials:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.hostname_checks_common_name = False
    context.set_alpn_protocols(["h2"])
    try:
        context.load_verify_locations(directory / "ca.crt")
        context.load_cert_chain(directory / "client.crt", directory / "client.key", password="")
    except OSError:
        return credentials
    return replace(credentials, tls_context=context)


def read_credentials(directory: Path) -> Credentials:
    return add_tls_context(directory, read_files(directory))


def verify_credentials(directory: Path) -> None:
    """Raises OSError unless the files are valid now.

    The standard library verifies a certificate only in a handshake, so this runs one in memory.
    """
    client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.check_hostname = False
    client_context.verify_mode = ssl.CERT_NONE
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.verify_mode = ssl.CERT_REQUIRED
    server_context.load_verify_locations(directory / "ca.crt")
    for context in (client_context, server_context):
        context.load_cert_chain(directory / "client.crt", directory / "client.key", password="")
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for side in (client, server, client, server):
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()


def has_expired(directory: Path) -> bool:
    try:
        verify_credentials(directory)
    except OSError as error:
        return getattr(error, "verify_code", None) == CERTIFICATE_HAS_EXPIRED
    return False


def reload_credentials(directory: Path, current: Credentials) -> Credentials:
    """Returns `current` while the files are invalid, as in the middle of a renewal."""
    try:
        renewed = read_files(directory)
        if renewed == current and current.tls_context:
            return current
        verify_credentials(directory)
    except OSError:
        return current
    return add_tls_context(directory, renewed)
