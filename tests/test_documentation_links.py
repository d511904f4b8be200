"""The references to and within the manual resolve. test_packages.py checks the installed copy."""

import re
from pathlib import Path

import pytest

from markdown_links import list_dead_links

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
DOCUMENTATION_PATHS = {path
                       for pattern in ["*.md", "LICENSE", "docs/**/*", "journal", "journal/**/*"]
                       for path in ROOT_DIRECTORY.glob(pattern)}


@pytest.mark.parametrize("page",
                         sorted(path for path in DOCUMENTATION_PATHS if path.suffix == ".md"),
                         ids=lambda page: str(page.relative_to(ROOT_DIRECTORY)))
def test_links_lead_to_documentation_files_and_their_headings(page):
    assert list_dead_links(page, DOCUMENTATION_PATHS) == []


def test_missing_files_and_headings_are_dead_links(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A title\n[a](#a-title) [b](page.md#other) [c](other.md) `[d](code.md)`\n")
    assert list_dead_links(page, {page}) == ["page.md#other", "other.md"]


def test_readme_links_to_every_page_of_the_manual():
    readme = (ROOT_DIRECTORY / "README.md").read_text()
    assert [page.name for page in ROOT_DIRECTORY.glob("docs/*.md")
            if f"](docs/{page.name})" not in readme] == []


def test_messages_and_comments_name_existing_pages():
    names = {name for pattern in ["src/**/*.cc", "src/**/*.h", "benchmarks/**/*.py", "configs/*"]
             for path in ROOT_DIRECTORY.glob(pattern)
             for name in re.findall(r"\b(?:docs|journal)/[\w.-]+\.md", path.read_text())}
    assert names
    assert [name for name in names if ROOT_DIRECTORY / name not in DOCUMENTATION_PATHS] == []
