"""Runs the S3 server S3Proxy on loopback, behind a relay that injects faults."""

import http.client
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from enum import Enum, auto
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from support.cluster import ROOT_DIRECTORY
from support.ports import reserve_ports
from support.waiting import wait_until

JAR_PATH = ROOT_DIRECTORY / "build/s3proxy/s3proxy-jar-with-dependencies.jar"
BUCKET = "backups"
ACCESS_KEY_ID = "tidemark"
SECRET_ACCESS_KEY = "a/secret+key"


class Fault(Enum):
    THROTTLING = auto()
    INTERNAL_ERROR = auto()
    INTERRUPTED_UPLOAD = auto()  # The server gets half of the request's body.
    LOST_REPLY = auto()  # The request takes effect.
    INTERRUPTED_DOWNLOAD = auto()


ERROR_REPLIES = {Fault.THROTTLING: (503, "SlowDown"), Fault.INTERNAL_ERROR: (500, "InternalError")}


@dataclass
class S3Server:
    bucket_directory: Path  # Holds each object as a file.
    environment: dict[str, str]
    select_fault: Callable[[str, str], Fault | None] = lambda method, path: None


def create_relay(server: S3Server, relay_port: int, server_port: int) -> ThreadingHTTPServer:
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def relay_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            fault = server.select_fault(self.command, self.path)
            if fault in ERROR_REPLIES:
                status, code = ERROR_REPLIES[fault]
                self.send_reply(status, None, f"<Error><Code>{code}</Code></Error>".encode(), fault)
                return
            self.close_connection = fault is not None
            headers = {name: value for name, value in self.headers.items() if name != "Expect"}
            with closing(http.client.HTTPConnection("127.0.0.1", server_port)) as connection:
                if fault == Fault.INTERRUPTED_UPLOAD:
                    connection.request(self.command, self.path, body[: len(body) // 2], headers)
                    return
                connection.request(self.command, self.path, body or None, headers)
                response = connection.getresponse()
                if fault != Fault.LOST_REPLY:
                    self.send_reply(response.status, response.getheader("ETag"), response.read(), fault)

        def send_reply(self, status: int, etag: str | None, body: bytes, fault: Fault | None) -> None:
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(body)))
            if etag:
                self.send_header("ETag", etag)
            self.end_headers()
            self.wfile.write(body[: len(body) // 2] if fault == Fault.INTERRUPTED_DOWNLOAD else body)

        do_GET = do_PUT = do_DELETE = relay_request  # noqa: N815

    class Relay(ThreadingHTTPServer):
        request_queue_size = 128

    return Relay(("127.0.0.1", relay_port), Handler)


def is_answering(port: int) -> bool:
    with closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        connection.request("GET", "/")
        return connection.getresponse().status == http.client.FORBIDDEN


@contextmanager
def run_s3_server(directory: Path) -> Iterator[S3Server]:
    """Yields a server with the empty bucket BUCKET."""
    (directory / BUCKET).mkdir()
    with reserve_ports() as port, open(directory / "server.log", "w") as log:
        (directory / "server.properties").write_text(
            f"s3proxy.endpoint=http://127.0.0.1:{port}\n"
            "s3proxy.authorization=aws-v4\n"
            f"s3proxy.identity={ACCESS_KEY_ID}\n"
            f"s3proxy.credential={SECRET_ACCESS_KEY}\n"
            "jclouds.provider=filesystem-nio2\n"
            f"jclouds.filesystem.basedir={directory}\n"
        )
        environment = {
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
            "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{port + 1}",
        }
        server = S3Server(directory / BUCKET, environment)
        command = [
            "env",
            "LC_ALL=C.UTF-8",
            "java",
            "-Xmx512m",
            "-jar",
            str(JAR_PATH),
            "--properties",
            str(directory / "server.properties"),
        ]
        with (
            subprocess.Popen(command, stdout=log, stderr=log) as process,
            create_relay(server, port + 1, port) as relay,
        ):
            threading.Thread(target=relay.serve_forever).start()
            try:
                wait_until(lambda: is_answering(port), "the S3 server answers", 120, (OSError,))
                yield server
            finally:
                relay.shutdown()
                process.kill()
