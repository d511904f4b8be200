"""The packages work outside the checkout, with no library beyond Debian's base system."""

import json
import pathlib
import re
import shutil
import subprocess

import pytest

from launched_run import BINARY, REPOSITORY
from markdown_links import list_dead_links

BASE_SYSTEM_LIBRARIES = {"ld-linux-x86-64", "libc", "libgcc_s", "libm", "libstdc++"}
PREPARE_ARGUMENTS = ["prepare", REPOSITORY / "LICENSE", "--vocab-size=300", "--output=corpus",
                     "--validation-fraction=0.1"]
CONFIG = """
model = { vocab_size = 300, hidden_size = 32, intermediate_size = 32, num_attention_heads = 2 }
data = { train = ["corpus/train_*.bin"], validation = ["corpus/val_*.bin"] }
training = { steps = 2, microbatches = 2, sequence_length = 16 }
"""


def read_output(*command, **options):
    return subprocess.check_output(command, text=True, **options)


@pytest.fixture(scope="module")
def package_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("packages")
    read_output("cpack", "--config", pathlib.Path(BINARY).with_name("CPackConfig.cmake"),
                "-B", directory)
    return directory


def test_tarball_prepares_and_trains_from_any_directory(package_directory, tmp_path):
    prefix = tmp_path / "with space"
    prefix.mkdir()
    read_output("tar", "-xf", next(package_directory.glob("*.tar.gz")), "--strip-components=1",
                cwd=prefix)
    farpipe = prefix / "bin/farpipe"
    # A library that `make stress` preloads is no dependency of the package.
    loader_log = read_output("env", "--unset=LD_PRELOAD", "LD_DEBUG=libs", farpipe,
                             *PREPARE_ARGUMENTS, cwd=tmp_path, stderr=subprocess.STDOUT)
    libraries = map(pathlib.Path, re.findall("calling init: (.*)", loader_log))
    assert {path.name.split(".")[0] for path in libraries
            if prefix not in path.parents} == BASE_SYSTEM_LIBRARIES

    (tmp_path / "run.toml").write_text(CONFIG)
    read_output(farpipe, "train", "run.toml", "--output=run", cwd=tmp_path)
    commits = (tmp_path / "run/commits.jsonl").read_text().splitlines()
    assert [json.loads(line)["step"] for line in commits] == [1, 2]
    # The module is loaded, and refuses the invalid port of conftest.py's endpoint.
    result = subprocess.run([farpipe, "evaluate", "s3://bucket/run"], capture_output=True,
                            text=True)
    assert "cannot list s3://bucket/run/" in result.stderr


def test_debian_package_depends_on_the_base_system_only(package_directory):
    package = next(package_directory.glob("*.deb"))
    dependencies = read_output("dpkg-deb", "--field", package, "Depends").split(",")
    assert {entry.split()[0] for entry in dependencies} == {"libc6", "libgcc-s1", "libstdc++6"}
    assert "systemd/system/farpipe-worker@.service" in read_output("dpkg-deb", "-c", package)


def test_debian_package_allows_bbr_and_large_socket_buffers(package_directory, tmp_path):
    package = next(package_directory.glob("*.deb"))
    read_output("dpkg-deb", "--raw-extract", package, tmp_path / "deb")
    library = tmp_path / "deb/usr/lib"
    assert "tcp_bbr" in (library / "modules-load.d/farpipe.conf").read_text().splitlines()
    text = (library / "sysctl.d/30-farpipe.conf").read_text()
    settings = dict(re.findall(r"^(\S+) = (.*)$", text, re.MULTILINE))
    assert "bbr" in settings["net.ipv4.tcp_allowed_congestion_control"].split()
    assert int(settings["net.core.wmem_max"]) >= 4 << 20
    script = (tmp_path / "deb/DEBIAN/postinst").read_text()
    assert set(re.findall(r"--prefix (\S+)", script)) == set(settings)


def test_packaged_manual_has_no_dead_links(package_directory, tmp_path):
    read_output("dpkg-deb", "--extract", next(package_directory.glob("*.deb")), tmp_path)
    directory = tmp_path / "usr/share/doc/farpipe"
    paths = set(directory.rglob("*"))
    assert directory / "README.md" in paths
    assert [(page.name, link) for page in paths if page.suffix == ".md"
            for link in list_dead_links(page, paths)] == []


def test_executable_alone_names_the_missing_tokenizer_module(tmp_path):
    result = subprocess.run([shutil.copy(BINARY, tmp_path), *PREPARE_ARGUMENTS], cwd=tmp_path,
                            capture_output=True, text=True)
    assert result.returncode == 1
    assert "cannot load the tokenizer (libfarpipe_tokenizer.so" in result.stderr


def test_executable_alone_names_the_missing_s3_module(tmp_path):
    result = subprocess.run([shutil.copy(BINARY, tmp_path), "evaluate", "s3://bucket/run"],
                            capture_output=True, text=True)
    assert "cannot load the S3 client (libfarpipe_http.so" in result.stderr
