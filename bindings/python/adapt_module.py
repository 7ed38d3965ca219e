"""Rewrites the module that uniffi generates, and derives its type stub. It knows uniffi's patterns, not Ruvo's calls.

As generated, a record has an empty `repr` and raises when it is compared with `None`, an optional parameter accepts any
type, and a type checker sees neither the error classes nor the variants of an enumeration. Decoding is also slow.
"""

import ast
import copy
import re
from collections.abc import Iterator
from pathlib import Path

READER_PATH = Path(__file__).parent / "src/ruvo/_reader.py"
VARIANT_PREFIX = "UniffiEnumVariant"
# The classes of `_extensions.py`, by the generated class that inherits from each.
EXTENSIONS = {"Client": "ClientExtensions", "Subscription": "SubscriptionExtensions"}
EXTENSION_IMPORT = f"from ._extensions import {', '.join(EXTENSIONS.values())}"

Function = ast.FunctionDef | ast.AsyncFunctionDef


def adapt_module(source: str) -> tuple[str, str]:
    """Returns the sources of the module and of its stub."""
    source = re.sub(r"typing\.Union\[object, (typing\.Optional\[[\w.\[\]]+\])\] = _DEFAULT", r"\1 = None", source)
    source = source.replace("\nimport platform\n", f"\nimport platform\n{EXTENSION_IMPORT}\n", 1)
    source = re.sub(r'^    "\w+Protocol",$', "", source, flags=re.MULTILINE)
    # `Event.CONVERSATION_CHANGED` becomes `Event.ConversationChanged`.
    for enum, name, variant in re.findall(rf"^(\w+)\.(\w+) = {VARIANT_PREFIX}\1(\w+)$", source, re.MULTILINE):
        source = re.sub(rf"\b{enum}\.{name}\b", f"{enum}.{variant}", source)
        source += f"\n{enum}.{variant}.__qualname__ = '{enum}.{variant}'\n"

    source += "\nfrom . import _exit\n"
    source += "_uniffi_rust_call_async = _exit.track_calls(_uniffi_rust_call_async, _UniffiLib)\n"

    module = ast.parse(replace_reader(source))
    module.body = [node for node in module.body if not (isinstance(node, ast.ClassDef) and is_protocol(node))]
    for node in module.body:
        if isinstance(node, ast.ClassDef) and node.decorator_list:
            convert_to_dataclass(node)
        elif isinstance(node, ast.ClassDef) and list_base_names(node) == [f"{node.name}Protocol"]:
            node.bases = [ast.Name(EXTENSIONS[node.name])] if node.name in EXTENSIONS else []
    return ast.unparse(module), ast.unparse(ast.Module(list(build_stub(copy.deepcopy(module))), []))


def replace_reader(source: str) -> str:
    """Uses `_reader.py`, and inlines the converters of fields."""
    converter = "_UniffiFfiConverter"
    source = re.sub(
        rf"{converter}Optional(\w+)\.read\(buf\)", rf"({converter}\1.read(buf) if buf.read_u8() else None)", source
    )
    expressions = {f"Type{name}": "buf.read_string()" for name in re.findall(r"^(\w+) = str$", source, re.MULTILINE)}
    expressions |= {"String": "buf.read_string()", "Boolean": "buf.read_u8() != 0", "Timestamp": "buf.read_timestamp()"}
    source = re.sub(rf"{converter}(\w+)\.read\(buf\)", lambda match: expressions.get(match[1], match[0]), source)
    source = re.sub(r"(def read\(buf\):\s+return )(\w+)\(\n", r"\1_reader.build_record(\2,\n", source)
    source = source.replace("_UniffiRustBufferStream.from_rust_buffer", "_reader.Reader.from_rust_buffer")
    for method in re.findall(r"\bbuf\.(read_\w+)\(", source):
        if f"def {method}(" not in READER_PATH.read_text(encoding="utf-8"):
            raise NotImplementedError(f"{READER_PATH} lacks the method {method}")
    return source.replace("\nimport platform\n", "\nimport platform\nfrom . import _reader\n", 1)


def convert_to_dataclass(node: ast.ClassDef) -> None:
    """Replaces the generated methods by the fields that `__init__` takes."""
    (initializer,) = (item for item in node.body if isinstance(item, Function) and item.name == "__init__")
    signature = initializer.args
    lines = [ast.unparse(parameter) for parameter in signature.args[1:]]
    for parameter, default in zip(signature.kwonlyargs, signature.kw_defaults, strict=True):
        suffix = f" = {ast.unparse(default).replace('_DEFAULT', 'None')}" if default else ""
        lines.append(ast.unparse(parameter) + suffix)
    fields = ast.parse("\n".join(lines)).body
    node.decorator_list = [ast.parse("dataclass(frozen=True)", mode="eval").body]
    node.body = get_docstring(node) + fields


def build_stub(module: ast.Module) -> Iterator[ast.stmt]:
    yield from ast.parse(
        f"import datetime, enum, os, typing\nfrom dataclasses import dataclass\n{EXTENSION_IMPORT}"
    ).body
    classes = [node for node in module.body if isinstance(node, ast.ClassDef)]
    # An error is defined twice: first as an exception, and then as the namespace of its variants.
    first_definitions = {node.name: node for node in reversed(classes)}
    for node in module.body:
        match node:
            case ast.ClassDef(name=name) if name.startswith(VARIANT_PREFIX):
                (enum_name,) = list_base_names(node)
                node.name = name.removeprefix(VARIANT_PREFIX + enum_name)
                first_definitions[enum_name].body.append(node)
            case ast.ClassDef(name=name) if node is not first_definitions[name]:
                for variant in (item for item in node.body if isinstance(item, ast.ClassDef)):
                    variant.bases, variant.body = [ast.Name(name)], get_docstring(variant)
                    first_definitions[name].body.append(variant)
            case ast.ClassDef(name=name) if not name.startswith("_"):
                members = [stub for item in node.body if (stub := build_member_stub(item, node))]
                node.body = get_docstring(node) + members
                yield node
            case ast.FunctionDef(name=name) | ast.AsyncFunctionDef(name=name) if not re.match("_|uniffi_", name):
                node.body = get_docstring(node)
                yield node
            case ast.Assign(targets=[ast.Name(id=name)]) if name[0].isupper() and name not in first_definitions:
                yield node
            case ast.Assign(targets=[ast.Name(id="__all__")]):
                yield node


def build_member_stub(member: ast.stmt, owner: ast.ClassDef) -> ast.stmt | None:
    match member:
        case ast.FunctionDef(name=name) | ast.AsyncFunctionDef(name=name):
            is_variant_test = name.startswith("is_") and not ast.get_docstring(member)
            member.body = get_docstring(member)
            return None if name.startswith("_") or is_variant_test else member
        case ast.AnnAssign() if owner.decorator_list:
            return member
        case ast.Assign():
            return member
    return None


def get_docstring(node: ast.ClassDef | Function) -> list[ast.stmt]:
    """Returns the statement with the docstring, or `...` if there is none."""
    return node.body[:1] if ast.get_docstring(node) else ast.parse("...").body


def list_base_names(node: ast.ClassDef) -> list[str]:
    return [ast.unparse(base) for base in node.bases]


def is_protocol(node: ast.ClassDef) -> bool:
    return list_base_names(node) == ["typing.Protocol"]
