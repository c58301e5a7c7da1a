"""Deterministic generator of the files in spec/vectors. The module `absence` generates spec/absence-vectors.json."""

import json

from . import execution_cases, failure_cases, partial, structure_cases, version2, version3, version4

DIRECTORY_BY_VERSION = {1: "", 2: "version-2/", 3: "version-3/", 4: "version-4/"}


def generate_vector_files() -> dict[str, str]:
    """Return each file's text by relative path."""
    documents = {
        f"{DIRECTORY_BY_VERSION[vector.hello_version]}{vector.name}.json": vector.document
        for module in (execution_cases, structure_cases, failure_cases, version2, version3, version4)
        for vector in module.generate_vectors()
    }
    documents |= {f"version-4-partial/{name}.json": document for name, document in partial.generate_vectors(documents)}
    return {path: json.dumps(document, indent=1) + "\n" for path, document in documents.items()}
