"""The S3 client against a real server, and through a proxy that injects faults."""

import concurrent.futures
import email.utils
import pathlib
import random
import socket
import subprocess
import time

import pytest

from launched_run import BINARY, TIMEOUT_SECONDS, wait_until
from s3_bucket import format_error
from s3_requests import ACCESS_KEY_ID, SECRET_ACCESS_KEY

TOOL = pathlib.Path(BINARY).parent / "tests/objects/object_tool"
PART_SIZE_BYTES = 8 << 20
CONTENT = random.Random(1).randbytes(2 * PART_SIZE_BYTES + 5)
TRANSIENT_FAULTS = ["slow_down", "error_in_200", "reset", "request_timeout", "lost_response"]

pytestmark = pytest.mark.sanitized


def run_tool(location, *arguments):
    return subprocess.run([TOOL, location, *map(str, arguments)], capture_output=True,
                          stdin=subprocess.DEVNULL, timeout=TIMEOUT_SECONDS)


def read_output(location, *arguments):
    result = run_tool(location, *arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def read_error(location, *arguments):
    result = run_tool(location, *arguments)
    assert result.returncode == 1, result
    return result.stderr.decode()


def read_rows(location, *arguments):
    return [line.split("\t") for line in read_output(location, *arguments).decode().splitlines()]


def is_completion(request):
    return request.method == "POST" and "uploadId" in request.query


@pytest.fixture
def large_path(tmp_path):
    (tmp_path / "large").write_bytes(CONTENT)
    return tmp_path / "large"


@pytest.mark.parametrize("size_bytes", [0, 1, len(CONTENT)])
def test_objects_round_trip(s3, tmp_path, size_bytes):
    key = "c++/step=1 é%41&?#<.bin"
    (tmp_path / "source").write_bytes(CONTENT[:size_bytes])
    read_output(s3.url, "put", key, tmp_path / "source")
    assert s3.read_object(key) == CONTENT[:size_bytes]
    [(found_key, found_size, version)] = rows = read_rows(s3.url, "find", key)
    assert (found_key, int(found_size)) == (key, size_bytes)
    assert read_rows(s3.url + "/", "list", "c++/step=") == rows
    offset = size_bytes // 3
    assert read_output(s3.url, "read", key, offset, size_bytes - offset,
                       version) == CONTENT[offset:size_bytes]
    for arguments in [(size_bytes, 1), (0, size_bytes + 1), (0, size_bytes, "other-version")]:
        assert read_error(s3.url, "read", key, *arguments).startswith("mismatch:")
    assert read_rows(s3.url, "find", "c++") == []
    for _ in range(2):
        read_output(s3.url, "delete", key)
    assert read_rows(s3.url, "find", key) == read_rows(s3.url, "list", "") == []
    assert "does not exist" in read_error(s3.url, "read", key, 0, 1)


def test_a_listing_has_every_page_once(s3):
    keys = sorted(f"a+b/{index}" for index in range(1005))
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda key: s3.put_object(key, b""), keys))
    s3.inject_faults(["truncated_response", None, "error_in_200", (200, {}, b"<html></html>")])
    assert [row[0] for row in read_rows(s3.url, "list", "a+")] == keys
    assert any("continuation-token" in request.query for request in s3.requests)


@pytest.mark.parametrize("method,parameter", [("POST", "uploads"), ("PUT", "partNumber"),
                                              ("POST", "uploadId")])
def test_each_request_of_an_upload_is_retried(s3, large_path, method, parameter):
    faults = TRANSIENT_FAULTS + ["damaged_request"] * (method == "PUT")
    s3.inject_faults(faults,
                     lambda request: request.method == method and parameter in request.query)
    read_output(s3.url, "put", "key", large_path)
    assert [request.fault for request in s3.requests if request.fault] == faults
    assert s3.read_object("key") == CONTENT


def test_a_completion_whose_response_was_lost_succeeds(s3, large_path):
    s3.inject_faults(["lost_response", (404, {}, format_error("NoSuchUpload"))], is_completion)
    read_output(s3.url, "put", "key", large_path)
    assert s3.read_object("key") == CONTENT


def test_an_aborted_upload_is_not_taken_for_the_old_object(s3, large_path):
    s3.put_object("key", bytes(len(CONTENT)))
    s3.inject_faults([(404, {}, format_error("NoSuchUpload"))], is_completion)
    assert "aborted" in read_error(s3.url, "put", "key", large_path)


def test_reads_are_retried(s3, monkeypatch):
    monkeypatch.setenv("FARPIPE_S3_TIMEOUT_MS", "1500")
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "20")
    s3.put_object("key", CONTENT[:1000])
    other_range = (206, {"Content-Range": "bytes 0-9/1000", "ETag": '"1"'}, CONTENT[:10])
    s3.inject_faults(["hang", "truncated_response", "error_in_200", other_range, "internal_error",
                      (200, {"ETag": '"1"'}, format_error("InternalError"))])
    assert read_output(s3.url, "read", "key", 100, 10) == CONTENT[100:110]


@pytest.mark.parametrize("fault,kind", [("error_in_200", "unavailable"),
                                        ("access_denied", "error")])
def test_a_failed_upload_is_aborted_and_keeps_the_old_object(s3, large_path, monkeypatch, fault,
                                                             kind):
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "2")
    s3.put_object("key", b"old")
    s3.select_fault = lambda request: is_completion(request) and fault
    error = read_error(s3.url, "put", "key", large_path)
    assert error.startswith(f"{kind}: cannot write {s3.url}/")
    assert sum(map(is_completion, s3.requests)) == (2 if kind == "unavailable" else 1)
    assert s3.read_object("key") == b"old" and s3.list_unfinished_uploads() == []


@pytest.mark.parametrize("is_killed", [False, True])
def test_an_interrupted_upload_leaves_nothing(s3, large_path, monkeypatch, is_killed):
    monkeypatch.setenv("FARPIPE_S3_TIMEOUT_MS", "3600000")
    s3.select_fault = lambda request: request.query.get("partNumber") == "2" and "hang"
    with subprocess.Popen([TOOL, s3.url, "put", "key", large_path], stdin=subprocess.PIPE,
                          stderr=subprocess.PIPE) as process:
        wait_until(lambda: any(request.fault for request in s3.requests), "the upload hangs")
        if is_killed:
            process.kill()
        assert is_killed or b"cancelled" in process.communicate(b"x", TIMEOUT_SECONDS)[1]
    if is_killed:
        read_output(s3.url, "abort", "", 3600)
        read_output(s3.url, "abort", "other", 0)
        assert s3.list_unfinished_uploads() == ["key"]
        read_output(s3.url, "abort", "", 0)
    assert s3.list_keys() == s3.list_unfinished_uploads() == []


def test_a_missing_bucket_or_a_wrong_endpoint_is_no_absent_object(s3, tmp_path, monkeypatch):
    for arguments in [("find", "key"), ("list", ""), ("read", "key", 0, 1)]:
        assert "NoSuchBucket" in read_error("s3://absent-bucket/prefix", *arguments)
        s3.inject_faults([(404, {}, b"<html>Not found</html>")])
        assert read_error(s3.url, *arguments).startswith("error:")
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "2")
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        endpoint = f"http://127.0.0.1:{unused.getsockname()[1]}"
        monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
        assert read_error(s3.url, "find", "key").startswith(
            f"unavailable: cannot read {s3.url}/key at {endpoint}: ")


def test_errors_name_the_origin_of_the_credentials_and_never_a_value(s3, monkeypatch):
    monkeypatch.setenv("AWS_SESSION_TOKEN", "test-token")
    s3.inject_faults([(403, {}, format_error(
        "InvalidToken", f"{ACCESS_KEY_ID} {SECRET_ACCESS_KEY} test-token"))])
    error = read_error(s3.url, "find", "key")
    assert "[redacted] [redacted] [redacted] (check the credentials in AWS_ACCESS_KEY_ID" in error
    assert s3.requests[0].headers["x-amz-security-token"] == "test-token"
    monkeypatch.delenv("AWS_SESSION_TOKEN")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret")
    error = read_error(s3.url, "find", "key")
    assert "SignatureDoesNotMatch" in error and "wrong-secret" not in error
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    assert "no credentials were found" in read_error(s3.url, "find", "key")


def test_renewed_credentials_are_read_from_the_file(s3, tmp_path, monkeypatch):
    def write_credentials(access_key_id):
        (tmp_path / "credentials").write_text(
            f"\ufeff[default]\r\naws_access_key_id={access_key_id}\r\n"
            f"aws_secret_access_key={SECRET_ACCESS_KEY}\r\n")

    def renew_credentials(request):
        if "expired" in request.headers["authorization"]:
            write_credentials(ACCESS_KEY_ID)
            return "slow_down"

    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "credentials"))
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "100")
    write_credentials("expired")
    s3.select_fault = renew_credentials
    assert read_rows(s3.url, "list", "") == []


def test_the_server_corrects_the_clock_and_the_region(s3):
    server_time = time.time() + 400 * 86400
    s3.inject_faults([
        (403, {"Date": email.utils.formatdate(server_time, usegmt=True)},
         format_error("RequestTimeTooSkewed")),
        (301, {"x-amz-bucket-region": "eu-west-1", "Location": s3.server_endpoint},
         format_error("PermanentRedirect")),
        (404, {}, format_error("NoSuchKey"))])
    assert read_rows(s3.url, "find", "key") == []
    headers = s3.requests[2].headers
    assert headers["x-amz-date"] >= time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(server_time - 1))
    assert "/eu-west-1/s3/" in headers["authorization"]
