"""The Markdown files agree with the files, headings and tests that they name."""

import ast
import re

from harness import SOURCE_DIRECTORY


def list_anchors(path):
    headings = re.findall(r"(?m)^#+ (.*)", path.read_text())
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_resolve():
    broken_links = []
    for pattern in ("*.md", "docs/*.md", "journal/**/*.md"):
        for page in SOURCE_DIRECTORY.glob(pattern):
            for name, anchor in re.findall(r"\]\(([^)#:\s]*)(?:#([^)\s]+))?\)", page.read_text()):
                target = page.parent / name if name else page
                if not target.exists() or (anchor and anchor not in list_anchors(target)):
                    broken_links.append(f"{page.relative_to(SOURCE_DIRECTORY)}: {name}#{anchor}")
    assert broken_links == []


def test_known_issues_are_the_tests_that_are_expected_to_fail():
    marked_tests = {
        (str(path.relative_to(SOURCE_DIRECTORY)), node.name)
        for path in SOURCE_DIRECTORY.glob("tests/e2e/test_*.py")
        for node in ast.parse(path.read_text()).body if isinstance(node, ast.FunctionDef)
        if any("expect_violation" in ast.unparse(item) for item in node.decorator_list)}
    page = (SOURCE_DIRECTORY / "docs/known-issues.md").read_text()
    assert set(re.findall(r'\[test\]\(\.\./(tests/\S+) "(\w+)"\)', page)) == marked_tests


def test_known_issues_are_the_unit_tests_that_are_expected_to_fail():
    marked_tests = {
        (str(path.relative_to(SOURCE_DIRECTORY)), re.match(r"TEST\w*\(\s*\w+,\s*(\w+)", test)[1])
        for path in SOURCE_DIRECTORY.glob("src/**/*_test.cc")
        for test in re.split(r"(?m)^(?=TEST)", path.read_text())[1:]
        if "EXPECT_NONFATAL_FAILURE" in test}
    page = (SOURCE_DIRECTORY / "docs/known-issues.md").read_text()
    assert set(re.findall(r'\[test\]\(\.\./(src/\S+) "(\w+)"\)', page)) == marked_tests
