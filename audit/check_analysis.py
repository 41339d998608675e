#!/usr/bin/env python3
"""Compares `sealflow analyze` on a random pipeline with a second implementation of the rules in docs/analysis.md."""

import argparse
import json
import random
import secrets
import subprocess
import sys
import tempfile
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path

from checker import print_verdict
from model import Json
from product import AUDIT_DIRECTORY, Product

KEY_FIELDS = ("a", "b")
TIME_FIELDS = ("time", "minute", "hour")
FIELD_TYPES = {**dict.fromkeys(KEY_FIELDS, "int64"), **dict.fromkeys(TIME_FIELDS, "timestamp")}
GRAPH_SOURCE_COUNT = 2
GRAPH_COMPONENT_COUNT = 4


@dataclass(frozen=True)
class Term:
    """The fields of a stream that hold the seal of one source. time_fields is None for an untimed seal."""

    key_fields: frozenset[str]
    time_fields: frozenset[str] | None

    def restrict_to(self, fields: list[str] | set[str]) -> "Term | None":
        """Returns the term if a gate of `fields` covers it, or a path that preserves them carries it."""
        if self.time_fields is None:
            return self if self.key_fields <= set(fields) else None
        time_fields = self.time_fields.intersection(fields)
        return replace(self, time_fields=time_fields) if time_fields else None


# The terms of a stream, or None if it is not sealed.
Seal = list[Term] | None


def restrict_seal(seal: Seal, fields: list[str] | set[str]) -> Seal:
    terms = [term.restrict_to(fields) for term in seal or []]
    return None if seal is None or None in terms else [term for term in terms if term]


def merge_seals(seals: list[Seal]) -> Seal:
    return None if None in seals else [term for seal in seals for term in seal or []]


def get_source_seal(source: Json) -> Seal:
    if "seal" not in source:
        return None
    key_fields = frozenset(source["seal"]).intersection(KEY_FIELDS)
    return [Term(key_fields, frozenset(TIME_FIELDS) if set(source["seal"]) - key_fields else None)]


def place_component(component: Json, seals: dict[str, Seal]) -> tuple[str, list[str] | None]:
    """Returns the placement and, unless it is `none`, the partition key."""
    paths = component["paths"]
    gates = [set(path.get("gate", [])) for path in paths if "gate" in path or path["label"][0] == "O"]
    gate = sorted(set.intersection(*gates)) if gates else []
    if component["force_order"]:
        return "order", gate
    if all(path["label"][0] == "C" for path in paths):
        return "none", None
    if restrict_seal(merge_seals([seals[path["from"]] for path in get_writers(paths)]), gate) is not None:
        return "partition", gate
    order_by = component.get("order_by", [])
    terms = merge_seals(list(seals.values()))
    if order_by and terms is not None and all(order_by[0] in (term.time_fields or ()) for term in terms):
        return "prefix", gate
    return "order", gate


def get_writers(paths: list[Json]) -> list[Json]:
    return [path for path in paths if path["label"][1] == "W"] or [path for path in paths if path["label"] == "OR"]


def add_awaited_terms(seal: Seal, awaited: list[Term]) -> Seal:
    """If a record waits for one of its time fields, the wait also bounds its other time fields."""
    if seal is None:
        return None
    time_fields = frozenset.intersection(*(term.time_fields or frozenset() for term in seal))
    return seal + [
        replace(term, time_fields=term.time_fields | time_fields)
        if term.time_fields and term.time_fields & time_fields
        else term
        for term in awaited
    ]


def derive_output_seal(component: Json, seals: dict[str, Seal]) -> Seal:
    placement, gate = place_component(component, seals)
    awaited: Seal = []
    if placement == "partition":
        awaited = restrict_seal(
            merge_seals([seals[path["from"]] for path in get_writers(component["paths"])]), gate or []
        )
    if placement == "prefix":
        awaited = restrict_seal(merge_seals(list(seals.values())), component["order_by"])
    carried = [
        restrict_seal(add_awaited_terms(seals[path["from"]], awaited or []), path["preserves"])
        for path in component["paths"]
        if path["emits"]
    ]
    return merge_seals(carried) if carried else None


def generate_source(generator: random.Random) -> Json:
    source: Json = {
        "fields": {name: FIELD_TYPES[name] for name in (*KEY_FIELDS, "time")},
        "derived": {"minute": "window(time, '1m')", "hour": "window(time, '1h')"},
    }
    if generator.random() < 0.9:
        time_field = [generator.choice(TIME_FIELDS)] if generator.random() < 0.75 else []
        source["seal"] = generator.sample(KEY_FIELDS, generator.randrange(0 if time_field else 1, 3)) + time_field
    return source


def generate_component(generator: random.Random, streams: list[str]) -> Json:
    def sample_fields(probability: float) -> list[str]:
        return [name for name in FIELD_TYPES if generator.random() < probability]

    inputs = {f"input_{index}": generator.choice(streams) for index in range(generator.randrange(1, 3))}
    paths: list[Json] = []
    for name in inputs:
        label = generator.choice(("CR", "CW", "OR", "OW", "OW"))
        emits = label[1] == "R" or generator.random() < 0.85
        gate = {"gate": sample_fields(0.7)} if label != "CR" and generator.random() < 0.9 else {}
        preserves = sample_fields(0.75) if emits else []
        paths.append({"from": name, "to": "rows", "label": label, "emits": emits, "preserves": preserves, **gate})
    component = {"type": "custom", "inputs": inputs, "outputs": {"rows": FIELD_TYPES}, "paths": paths}
    order_by = {"order_by": [generator.choice(("time", "time", "time desc", "a"))]} if generator.random() < 0.5 else {}
    return {**component, **order_by, "force_order": generator.random() < 0.03}


def generate_pipeline(generator: random.Random, graph_count: int) -> tuple[Json, dict[str, tuple[str, object]]]:
    """Returns a pipeline of unconnected acyclic graphs, and the expected placement of each component."""
    pipeline: Json = {"pipeline": "analysis", "sources": {}, "components": {}, "sinks": []}
    placements: dict[str, tuple[str, object]] = {}
    for graph in range(graph_count):
        seals: dict[str, Seal] = {}
        for name in (f"source_{graph}_{index}" for index in range(GRAPH_SOURCE_COUNT)):
            pipeline["sources"][name] = generate_source(generator)
            seals[name] = get_source_seal(pipeline["sources"][name])
        for name in (f"component_{graph}_{index}" for index in range(GRAPH_COMPONENT_COUNT)):
            component = pipeline["components"][name] = generate_component(generator, list(seals))
            input_seals = {input_name: seals[stream] for input_name, stream in component["inputs"].items()}
            placements[name] = place_component(component, input_seals)
            seals[f"{name}.rows"] = derive_output_seal(component, input_seals)
        pipeline["sinks"] += seals
    return pipeline, placements


def check_analysis(product: Product, file: Path, seed: int, graph_count: int) -> list[str]:
    pipeline, placements = generate_pipeline(random.Random(seed), graph_count)
    print(dict(Counter(placement for placement, _ in placements.values())))
    file.write_text(json.dumps(pipeline, indent=1))
    command = [str(product.launcher), "analyze", str(file), "--format", "json", "--no-advice"]
    result = subprocess.run(command, capture_output=True, text=True)
    if not result.stdout:
        return [result.stderr]
    report = json.loads(result.stdout)["components"]
    messages = []
    for name, expected in placements.items():
        placement = report[name]["release"] or report[name]["coordination"]
        if (actual := (placement, None if placement == "none" else sorted(report[name]["partition_key"]))) != expected:
            messages.append(f"{name} is placed {actual}; expected {expected}: {pipeline['components'][name]}")
    return messages


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="default: random")
    parser.add_argument("--graphs", type=int, default=2_000, help="graphs of four components; default: 2000")
    parser.add_argument("--output", type=Path, help="the generated pipeline file; default: a temporary file")
    parser.add_argument("--home", type=Path, default=AUDIT_DIRECTORY.parent, help="the parent of bin/sealflow")
    options = parser.parse_args()
    print(f"Seed {options.seed}", flush=True)
    with tempfile.TemporaryDirectory() as directory:
        pipeline_file = options.output or Path(directory) / "pipeline.yaml"
        violations = check_analysis(Product(options.home), pipeline_file, options.seed, options.graphs)
    print_verdict("check_analysis", violations)
    sys.exit(1 if violations else 0)
