"""Every relative Markdown link, and every path of a page under docs/ in any text file, names an existing file."""

import os
import re
from collections.abc import Iterator
from pathlib import Path

from devnet_process import REPOSITORY

# The journal is a historical record. The others are generated, or hold binary fuzzer inputs.
EXCLUDED_DIRECTORIES = {"journal", "target", "dist", "build", "node_modules", "__pycache__", "corpus", "artifacts"}
TEXT_SUFFIXES = {"", ".md", ".rs", ".py", ".js", ".html", ".sh", ".toml", ".yml", ".json", ".service", ".timer"}
CODE = re.compile(r"```.*?```|`[^`\n]*`", re.DOTALL)
RELATIVE_LINK = re.compile(r"\]\((?![a-z]+:)([^)#\s]+)[^)]*\)")
# A preceding path component means another project's page, unless it is `..`.
DOCS_PATH = re.compile(r"(?<![\w-])(?<![\w-]/)docs/[\w/-]+\.md")


def list_text_files() -> Iterator[Path]:
    for directory, subdirectories, file_names in os.walk(REPOSITORY):
        subdirectories[:] = [name for name in subdirectories if name not in EXCLUDED_DIRECTORIES and name[0] != "."]
        paths = (Path(directory, name) for name in file_names)
        yield from (path for path in paths if path.suffix in TEXT_SUFFIXES and path.is_file())


def test_relative_links_resolve():
    links = [
        (path, target)
        for path in list_text_files()
        if path.suffix == ".md"
        for target in RELATIVE_LINK.findall(CODE.sub("", path.read_text()))
    ]
    assert links
    assert [f"{path}: {target}" for path, target in links if not (path.parent / target).exists()] == []


def test_docs_paths_resolve():
    references = [
        (path, target) for path in list_text_files() for target in DOCS_PATH.findall(path.read_text(errors="replace"))
    ]
    assert references
    assert [f"{path}: {target}" for path, target in references if not (REPOSITORY / target).is_file()] == []
