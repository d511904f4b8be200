"""Signed requests to the tests' own S3 server, independent of the product's client."""

import contextlib
import hashlib
import hmac
import http.client
import random
import time
import urllib.parse

ACCESS_KEY_ID = "test-access-key-id"
SECRET_ACCESS_KEY = "test/secret+access-key"
BUCKET = "farpipe-test"
MAX_ATTEMPT_COUNT = 10


def exchange_request(endpoint, method, target, body, headers):
    """Returns the response's status, headers and body.

    SeaweedFS answers some of its first concurrent uploads with status 500, so that is retried.
    """
    address = urllib.parse.urlsplit(endpoint)
    assert address.hostname == "127.0.0.1", "the tests' S3 server must be on loopback"
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        time.sleep(attempt_index * random.uniform(0, 0.1))
        connection = http.client.HTTPConnection(address.hostname, address.port, timeout=180)
        with contextlib.closing(connection):
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            result = response.status, dict(response.getheaders()), response.read()
        if response.status != 500:
            break
    return result


def send_request(endpoint, method, path, query=None, body=b""):
    """Returns the status and the body."""
    path = urllib.parse.quote(path)
    query = urllib.parse.urlencode(sorted((query or {}).items()), quote_via=urllib.parse.quote)
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = {"host": endpoint.removeprefix("http://"),
               "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
    request = "\n".join([method, path, query, *map(":".join, headers.items()), "",
                         ";".join(headers), "UNSIGNED-PAYLOAD"])
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    signed_text = "\n".join(["AWS4-HMAC-SHA256", timestamp, scope,
                             hashlib.sha256(request.encode()).hexdigest()])
    key = f"AWS4{SECRET_ACCESS_KEY}".encode()
    for part in [*scope.split("/"), signed_text]:
        key = hmac.digest(key, part.encode(), "sha256")
    headers["authorization"] = (f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY_ID}/{scope}, "
                                f"SignedHeaders={';'.join(headers)}, Signature={key.hex()}")
    status, _, response_body = exchange_request(
        endpoint, method, f"{path}?{query}" if query else path, body, headers)
    return status, response_body
