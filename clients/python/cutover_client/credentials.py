"""The client's certificate files, which may be renewed while it runs."""

import contextlib
import os
import ssl
import time
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path

CERTIFICATE_HAS_EXPIRED = 10  # OpenSSL's X509_V_ERR_CERT_HAS_EXPIRED.
FILE_NAMES = ("ca.crt", "client.key", "client.crt")
RENEWAL_TIMEOUT_SECONDS = 5.0
RENEWAL_POLL_INTERVAL_SECONDS = 0.01


@dataclass(frozen=True)
class Credentials:
    ca_pem: bytes
    key_pem: bytes
    certificate_pem: bytes
    # For handshakes with the ssl module. None if it cannot load the files.
    tls_context: ssl.SSLContext | None = field(default=None, compare=False)


def read_files(directory: Path) -> Credentials:
    ca_pem, key_pem, certificate_pem = ((directory / name).read_bytes() for name in FILE_NAMES)
    return Credentials(ca_pem, key_pem, certificate_pem)


@contextlib.contextmanager
def create_memory_file(data: bytes) -> Iterator[str]:
    """Yields its path. The ssl module loads a key only from a file."""
    with open(os.memfd_create("credentials"), "wb") as file:
        file.write(data)
        file.flush()
        yield f"/proc/self/fd/{file.fileno()}"


def load_credentials(context: ssl.SSLContext, credentials: Credentials) -> None:
    """Loads the bytes that gRPC gets, since a renewal may have changed the files since."""
    with (
        create_memory_file(credentials.ca_pem) as ca_path,
        create_memory_file(credentials.certificate_pem) as certificate_path,
        create_memory_file(credentials.key_pem) as key_path,
    ):
        context.load_verify_locations(ca_path)
        context.load_cert_chain(certificate_path, key_path, password="")


def add_tls_context(credentials: Credentials) -> Credentials:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # host_channel.py checks the address, by gRPC's rules.
    context.check_hostname = False
    context.set_alpn_protocols(["h2"])
    try:
        load_credentials(context, credentials)
    except OSError:
        return credentials
    return replace(credentials, tls_context=context)


def describe_load_error(directory: Path, credentials: Credentials) -> str:
    """Says why `credentials` have no `tls_context`. OpenSSL's errors do not name the file."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    for name, pem in (("ca.crt", credentials.ca_pem), ("client.crt", credentials.certificate_pem)):
        try:
            with create_memory_file(pem) as path:
                context.load_verify_locations(path)
        except OSError as error:
            return f"{directory / name} is invalid: {error}"
    try:
        load_credentials(context, credentials)
    except OSError as error:
        return f"{directory / 'client.key'} is invalid, or unusable with client.crt: {error}"
    return ""


def has_changed_recently(directory: Path) -> bool:
    """The change time of a missing file's directory is no earlier than the file's removal."""
    for name in FILE_NAMES:
        try:
            status = (directory / name).stat()
        except OSError:
            status = directory.stat()
        if time.time() - status.st_ctime < RENEWAL_TIMEOUT_SECONDS:
            return True
    return False


def read_credentials(directory: Path) -> Credentials:
    """Waits for the end of a renewal, which replaces one file at a time."""
    deadline = time.monotonic() + RENEWAL_TIMEOUT_SECONDS
    while True:
        with contextlib.suppress(OSError):
            if (credentials := add_tls_context(read_files(directory))).tls_context:
                return credentials
        if time.monotonic() >= deadline or not has_changed_recently(directory):
            return add_tls_context(read_files(directory))
        time.sleep(RENEWAL_POLL_INTERVAL_SECONDS)


def verify_credentials(credentials: Credentials) -> None:
    """Raises OSError unless `credentials` are valid now.

    The standard library verifies a certificate only in a handshake, so this runs one in memory.
    """
    client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.check_hostname = False
    client_context.verify_mode = ssl.CERT_NONE
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.verify_mode = ssl.CERT_REQUIRED
    for context in (client_context, server_context):
        load_credentials(context, credentials)
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for side in (client, server, client, server):
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()


def has_expired(directory: Path) -> bool:
    try:
        verify_credentials(read_files(directory))
    except OSError as error:
        return getattr(error, "verify_code", None) == CERTIFICATE_HAS_EXPIRED
    return False


def reload_credentials(directory: Path, current: Credentials) -> Credentials:
    """Returns `current` while the files are invalid, as in the middle of a renewal."""
    try:
        renewed = read_files(directory)
        if renewed == current and current.tls_context:
            return current
        verify_credentials(renewed)
    except OSError:
        return current
    return add_tls_context(renewed)
