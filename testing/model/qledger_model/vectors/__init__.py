"""Deterministic generator of the files in spec/vectors."""

import json

from . import execution_cases, failure_cases, structure_cases, version2, version3

DIRECTORY_BY_VERSION = {1: "", 2: "version-2/", 3: "version-3/"}


def generate_vector_files() -> dict[str, str]:
    """Return each file's text by relative path."""
    return {
        f"{DIRECTORY_BY_VERSION[vector.hello_version]}{vector.name}.json": json.dumps(vector.document, indent=1) + "\n"
        for module in (execution_cases, structure_cases, failure_cases, version2, version3)
        for vector in module.generate_vectors()
    }
