"""The manual's links resolve, both in the repository and among the files that a package has."""

import re
from pathlib import Path

import pytest

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
# cmake/packaging.cmake installs these.
PACKAGED_PATHS = {path for pattern in ["*.md", "LICENSE", "docs/**/*", "journal", "journal/*"]
                  for path in ROOT_DIRECTORY.glob(pattern)}


def read_prose(path):
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), flags=re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("path", sorted(path for path in PACKAGED_PATHS if path.suffix == ".md"),
                         ids=lambda path: str(path.relative_to(ROOT_DIRECTORY)))
def test_links_lead_to_packaged_files_and_their_headings(path):
    text = re.sub("`[^`\n]*`", "", read_prose(path))
    dead_links = []
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", text):
        name, _, anchor = link.partition("#")
        target = (path.parent / name).resolve() if name else path
        if target not in PACKAGED_PATHS or (anchor and anchor not in list_anchors(target)):
            dead_links.append(link)
    assert dead_links == []
