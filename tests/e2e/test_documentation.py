"""Each relative link of the Markdown files names a file, and a heading, that exists."""

import re

from harness import SOURCE_DIRECTORY


def list_anchors(path):
    headings = re.findall(r"(?m)^#+ (.*)", path.read_text())
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_resolve():
    broken_links = []
    for pattern in ("*.md", "docs/*.md", "journal/*.md"):
        for page in SOURCE_DIRECTORY.glob(pattern):
            for name, anchor in re.findall(r"\]\(([^)#:\s]*)(?:#([^)\s]+))?\)", page.read_text()):
                target = page.parent / name if name else page
                if not target.exists() or (anchor and anchor not in list_anchors(target)):
                    broken_links.append(f"{page.relative_to(SOURCE_DIRECTORY)}: {name}#{anchor}")
    assert broken_links == []
