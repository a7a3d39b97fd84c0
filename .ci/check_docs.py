#!/usr/bin/env python3
"""Maintains the journal's index and checks the references to documents."""

import argparse
import itertools
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
JOURNAL = ROOT / "journal"
INDEX = JOURNAL / "README.md"
SECTIONS = ["design", "measurements", "reviews", "bugs"]
INDEX_HEADER = """# Journal

`design/` has one entry per design decision, with the options and their numbers. `measurements/` has benchmark runs,
`reviews/` has the findings of reviews and tests, and `bugs/` has the cause and fix of each bug, by area.

`.ci/check_docs.py index` generates this file from each entry's title.
"""
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`]*`")
HEADING = re.compile(r"^#+ (.*)$", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?!\w+:)([^)#\s]*)(?:#([^)\s]*))?\)")
DOCUMENT_PATH = re.compile(r"(?<![\w-])(?:docs|journal)/[\w/-]+\.md")


def generate_index() -> str:
    entries = sorted(
        (path.relative_to(JOURNAL) for path in JOURNAL.rglob("*.md") if path != INDEX),
        key=lambda entry: (get_section_index(entry), entry),
    )
    lines = [INDEX_HEADER]
    for directory, group in itertools.groupby(entries, key=lambda entry: entry.parent):
        lines.append(f"## {directory}\n")
        for entry in group:
            title = (JOURNAL / entry).read_text("utf-8").partition("\n")[0].removeprefix("# ")
            lines.append(f"- [{title}]({entry})")
        lines.append("")
    return "\n".join(lines)


def get_section_index(entry: Path) -> int:
    if entry.parts[0] not in SECTIONS:
        sys.exit(f"journal/{entry} must be in one of the directories {SECTIONS}")
    return SECTIONS.index(entry.parts[0])


def read_anchors(document: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of document."""
    headings = HEADING.findall(CODE_BLOCK.sub("", document.read_text("utf-8")))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_references(file: Path) -> Iterator[str]:
    text = file.read_text("utf-8", errors="replace")
    for path in DOCUMENT_PATH.findall(text):
        if not (ROOT / path).exists():
            yield f"{path} does not exist"
    if file.suffix == ".md":
        for path, anchor in RELATIVE_LINK.findall(CODE_SPAN.sub("", CODE_BLOCK.sub("", text))):
            target = file.parent / path if path else file
            if not target.exists():
                yield f"the link target {path} does not exist"
            elif anchor and anchor not in read_anchors(target):
                yield f"{target.name} has no heading for #{anchor}"


def check_references() -> None:
    names = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard"], cwd=ROOT, text=True).splitlines()
    errors = [
        f"{name}: {error}" for name in names if (ROOT / name).is_file() for error in find_broken_references(ROOT / name)
    ]
    if errors:
        sys.exit("\n".join(errors))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    index = commands.add_parser("index", help="generate journal/README.md")
    index.add_argument("--check", action="store_true", help="write nothing, and fail if the index is out of date")
    commands.add_parser("links", help="check relative Markdown links, anchors, and the document paths in all files")
    arguments = parser.parse_args()
    if arguments.command == "links":
        check_references()
    elif not arguments.check:
        INDEX.write_text(generate_index(), "utf-8")
    elif not INDEX.exists() or INDEX.read_text("utf-8") != generate_index():
        sys.exit("journal/README.md is out of date; run .ci/check_docs.py index")


if __name__ == "__main__":
    main()
