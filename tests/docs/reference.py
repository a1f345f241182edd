"""Writes the references of commands, settings and the API from the code: `python -m tests.docs.reference`.

A page holds its generated part between BEGIN and END. The words come from a command's help, from the comment beside or
above a setting, and from the docstring of a route.
"""

import inspect
import json
import re

import click
import msgspec

from ebbtide.cli.main import COMMANDS, cli
from ebbtide.client import Client
from ebbtide.client.submission import JobConfig
from ebbtide.cluster.config import ClusterConfig
from ebbtide.control.shell.routes import ROUTES
from tests.docs.pages import ROOT, text

BEGIN, END = "<!-- generated: `make docs` -->\n", "<!-- end -->\n"
COMMON_OPTIONS = {"--cluster", "--json"}  # the page's introduction describes them
COPIED_FROM_CLOUD = {"slots_per_machine"}  # a provider's table has these only as a copy of `[cloud]`'s


def first_paragraph(words):
    return " ".join(inspect.cleandoc(words).partition("\n\n")[0].split())


def commands():
    described = {}  # an option's entry -> the first command that has it
    for section, names in COMMANDS.items():
        yield f"\n## {section}\n"
        for name in names:
            command = cli.get_command(click.Context(cli), name)
            members = getattr(command, "commands", {"": command})
            for member_name, member in members.items():
                yield from one_command(f"{name} {member_name}".strip(), member, described)


def spelling(option):
    names = "/".join([*option.opts, *option.secondary_opts])
    if option.is_flag:
        return names
    if isinstance(option.type, click.Choice) and len(option.type.choices) <= 3:
        return f"{names} {'|'.join(map(str, option.type.choices))}"
    kind = option.type.name.split()[0]
    return f"{names} {option.metavar or {'integer': 'N', 'float': 'NUMBER'}.get(kind, kind.upper())}"


def one_command(name, command, described):
    usage = [piece for piece in command.collect_usage_pieces(click.Context(command)) if piece != "[OPTIONS]"]
    yield f"- **`{' '.join([name, *usage])}`** {first_paragraph(command.help)}"
    repeated = {}
    for option in command.params:
        if not isinstance(option, click.Option) or option.hidden or COMMON_OPTIONS & set(option.opts):
            continue
        entry = f"`{spelling(option)}` {option.help or ''}".rstrip()
        if (first := described.setdefault(entry, name)) == name:
            yield f"  - {entry}"
        else:
            repeated.setdefault(first, []).append(f"`{max(option.opts, key=len)}`")
    for first, options in repeated.items():
        yield f"  - As for `{first}`: {', '.join(options)}."


def comment(struct, key):
    """The comment at the end of a field's line, or else the lines of comment above it."""
    for owner in struct.__mro__:
        if key in getattr(owner, "__annotations__", {}):
            found = re.search(rf"((?:^    # .*\n)*)^    {key}: .*?(?:  # (.*))?$", inspect.getsource(owner), re.M)
            words = found[2] or " ".join(found[1].replace("# ", "").split())
            assert words, f"{owner.__name__}.{key} needs a comment, which becomes its entry in the manual"
            return f"{words[0].upper()}{words[1:].rstrip('.')}."


def tables_in(kind):
    """The structs of a field that is a table, or a list of tables."""
    if isinstance(kind, msgspec.inspect.StructType):
        return [kind.cls]
    inner = getattr(kind, "types", None) or [getattr(kind, name, None) for name in ("item_type", "value_type")]
    return [struct for each in inner if each for struct in tables_in(each)]


def keys(struct, path=()):
    tables = []
    for field in msgspec.inspect.type_info(struct).fields:
        if inner := tables_in(field.type):
            is_by_name = isinstance(field.type, msgspec.inspect.DictType)
            is_list = isinstance(field.type, msgspec.inspect.CollectionType)
            tables.append((inner[0], (*path, field.name + '."NAME"' * is_by_name), 1 + is_list))
        elif not (len(path) > 1 and field.name in COPIED_FROM_CLOUD):
            has_default = field.default not in (msgspec.NODEFAULT, None, "", ())
            default = has_default and re.sub(r"\.0(?=$|[,\]])", "", json.dumps(msgspec.to_builtins(field.default)))
            shown = f"`{field.name}={default}`" if default else f"`{field.name}`"
            yield f"- {shown}{' (required)' * field.required} {comment(struct, field.name)}"
    for table, name, brackets in tables:
        yield f"\n### `{'[' * brackets}{'.'.join(name)}{']' * brackets}`\n"
        yield from keys(table, name)


def settings():
    yield "\n## The cluster file\n"
    yield from keys(ClusterConfig)
    yield "\n## The job file\n"
    yield from keys(JobConfig)


def api():
    yield "\n## Routes\n"
    for route in ROUTES:
        assert route.answer.__doc__, f"the route {route.path} needs a docstring, which becomes its entry in the manual"
        path = re.sub(r"\{(\w+):(?:[^{}]|\{.*?\})*\}", r"{\1}", route.path)
        yield f"- `{route.method} /v1{path}` ({route.right.name.lower()}) {first_paragraph(route.answer.__doc__)}"
    methods = [name for name, _ in inspect.getmembers(Client, inspect.isroutine) if not name.startswith("_")]
    yield "\n## The client's methods\n"
    yield f"{', '.join(f'`{name}`' for name in methods)}."


GENERATED = {"docs/commands.md": commands, "docs/configuration.md": settings, "docs/api.md": api}


def current(page):
    """The page, with its generated part as the code now has it."""
    before, rest = text(page).split(BEGIN)
    return before + BEGIN + "".join(f"{line}\n" for line in GENERATED[page]()) + "\n" + END + rest.split(END)[1]


if __name__ == "__main__":
    for page in GENERATED:
        (ROOT / page).write_text(current(page))
