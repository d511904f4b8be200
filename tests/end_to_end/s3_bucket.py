"""A prefix in the server of scripts/run_with_s3_server.py, behind a proxy that injects faults."""

import dataclasses
import http.server
import socket
import ssl
import subprocess
import threading
import urllib.parse
import uuid
import xml.etree.ElementTree as ElementTree

from s3_requests import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY, exchange_request, send_request

ERROR_FAULTS = {"slow_down": (503, "SlowDown"), "internal_error": (500, "InternalError"),
                "error_in_200": (200, "InternalError"), "request_timeout": (400, "RequestTimeout"),
                "access_denied": (403, "AccessDenied")}
# "hang" sends nothing until the client gives up. The server executes a request with
# "lost_response", "truncated_response" or "damaged_response".
OTHER_FAULTS = {"hang", "reset", "lost_response", "truncated_response", "damaged_request",
                "damaged_response"}


@dataclasses.dataclass
class Request:
    method: str
    key: str  # Relative to the test's prefix. Empty for a listing.
    query: dict
    headers: dict  # By lowercase name.
    fault: object = None
    response_size_bytes: int = 0


def format_error(code, message="injected"):
    return f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode()


def flip_bit(body):
    if not body:
        return body
    middle = len(body) // 2
    return body[:middle] + bytes([body[middle] ^ 1]) + body[middle + 1:]


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def handle(self):
        try:
            super().handle()
        except OSError:
            pass  # The client was killed, or has given up.

    def forward_request(self, body):
        return exchange_request(self.server.bucket.server_endpoint, self.command, self.path, body,
                                dict(self.headers))

    def handle_request(self):
        bucket = self.server.bucket
        size_bytes = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(size_bytes)
        url = urllib.parse.urlsplit(self.path)
        request = Request(self.command,
                          urllib.parse.unquote(url.path).partition(bucket.prefix + "/")[2],
                          dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True)),
                          {name.lower(): value for name, value in self.headers.items()})
        bucket.requests.append(request)
        fault = request.fault = bucket.select_fault(request)
        if fault == "hang":
            self.connection.recv(1, socket.MSG_PEEK)
        if fault in ("hang", "reset") or len(body) < size_bytes:
            self.close_connection = True
            return
        if isinstance(fault, tuple):
            status, headers, body = fault
        elif fault in ERROR_FAULTS:
            status, headers, body = ERROR_FAULTS[fault][0], {}, format_error(ERROR_FAULTS[fault][1])
        else:
            assert not fault or fault in OTHER_FAULTS, fault
            status, headers, body = self.forward_request(
                flip_bit(body) if fault == "damaged_request" else body)
        request.response_size_bytes = len(body)
        self.close_connection = fault in ("lost_response", "truncated_response")
        if fault == "lost_response":
            return
        self.send_response_only(status)
        for name, value in headers.items():
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(flip_bit(body) if fault == "damaged_response" else
                         body[:len(body) // 2] if fault == "truncated_response" else body)

    do_GET = do_PUT = do_POST = do_DELETE = handle_request


class ProxyServer(http.server.ThreadingHTTPServer):
    request_queue_size = 256
    tls_context = None

    def get_request(self):
        connection, address = super().get_request()
        if self.tls_context:
            connection = self.tls_context.wrap_socket(connection, server_side=True,
                                                      do_handshake_on_connect=False)
        return connection, address


class S3Bucket:
    """`url` is the test's own empty prefix. The methods here bypass the proxy.

    `select_fault(request)` is called on the proxy's threads for each request of the product, and
    may block. It returns nothing, the name of a fault, or a response (status, headers, body).
    """

    def __init__(self, server_endpoint):
        self.server_endpoint = server_endpoint
        self.prefix = uuid.uuid4().hex
        self.url = f"s3://{BUCKET}/{self.prefix}"
        self.requests = []
        self.select_fault = lambda request: None
        self.proxy = ProxyServer(("127.0.0.1", 0), ProxyHandler)
        self.proxy.bucket = self
        threading.Thread(target=self.proxy.serve_forever, args=[0.05], daemon=True).start()
        self.environment = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.proxy.server_port}",
                            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
                            "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY}

    def enable_tls(self, directory):
        """Returns the proxy's new endpoint, and the path of its self-signed certificate."""
        paths = directory / "certificate.pem", directory / "key.pem"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes",
                        "-subj", "/CN=test", "-addext", "subjectAltName=IP:127.0.0.1",
                        "-out", paths[0], "-keyout", paths[1]], check=True, capture_output=True)
        self.proxy.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.proxy.tls_context.load_cert_chain(*paths)
        return f"https://127.0.0.1:{self.proxy.server_port}", paths[0]

    def close(self):
        self.proxy.shutdown()
        self.proxy.server_close()

    def inject_faults(self, faults, condition=lambda request: True):
        """Gives the next requests that satisfy `condition` one of `faults` each."""
        remaining = iter(list(faults))
        self.select_fault = lambda request: next(remaining, None) if condition(request) else None

    def send_request(self, method, key=None, query=None, body=b""):
        path = f"/{BUCKET}" if key is None else f"/{BUCKET}/{self.prefix}/{key}"
        status, body = send_request(self.server_endpoint, method, path, query, body)
        assert status // 100 == 2, body
        return body

    def put_object(self, key, content):
        self.send_request("PUT", key, body=content)

    def read_object(self, key):
        return self.send_request("GET", key)

    def delete_object(self, key):
        self.send_request("DELETE", key)

    def upload_directory(self, directory, key_prefix):
        for path in directory.rglob("*"):
            if path.is_file():
                self.put_object(f"{key_prefix}/{path.relative_to(directory)}", path.read_bytes())

    def list_keys(self):
        keys, query = [], {"list-type": "2", "prefix": self.prefix + "/"}
        while True:
            page = ElementTree.fromstring(self.send_request("GET", query=query))
            keys += [key.text.partition("/")[2] for key in page.iterfind("{*}Contents/{*}Key")]
            if page.findtext("{*}IsTruncated") != "true":
                return sorted(key for key in keys if key and not key.endswith("/"))
            query["continuation-token"] = page.findtext("{*}NextContinuationToken")

    def list_unfinished_uploads(self):
        page = ElementTree.fromstring(
            self.send_request("GET", query={"uploads": "", "prefix": self.prefix + "/"}))
        return [key.text.partition("/")[2] for key in page.iterfind("{*}Upload/{*}Key")]
