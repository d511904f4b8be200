"""Resolves the relative links of Markdown pages."""

import re


def read_prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_dead_links(page, available_paths):
    """Returns the links of `page` whose file is not in `available_paths`, or lacks the heading."""
    text = re.sub("`[^`\n]*`", "", read_prose(page))
    dead_links = []
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", text):
        name, _, anchor = link.partition("#")
        target = (page.parent / name).resolve() if name else page
        if target not in available_paths or (anchor and anchor not in list_anchors(target)):
            dead_links.append(link)
    return dead_links
