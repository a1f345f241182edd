"""Settings files as people type and paste them. Each is read rightly, or refused with its cause."""

import os
import re
import subprocess
import sys

import pytest

from ebbtide.cluster import ConfigError, load_config
from ebbtide.lab.workload import format as workloads

BUCKET = """[stores.s3]
endpoints = ["https://s3.invalid"]
bucket = "ours"
region = "here"
access_key = "id"
secret_key = "word"
"""


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("speed =\xa02", "U+00A0 (no-break space)"),
        ("speed = 2\n\u200b[pool]", "line 2, column 1); the character there is U+200B (zero width space)"),
        ("speed = 2\n\ufeff[pool]", "U+FEFF"),
        ("history = \u201cnotes\u201d", "U+201C (left double quotation mark)"),
        ("speed \uff1d 2", "U+FF1D (fullwidth equals sign)"),
        ("[cloud]\nseed = \u22121", "U+2212 (minus sign)"),
        ("[cloud]\nquota = 1\u202f000", "U+202F (narrow no-break space)"),
        ("```toml\nspeed = 2\n```", "remove the lines of ```"),
        ("\0".join("speed = 2"), "save it as UTF-8"),
        ("speed = " + "[" * 5000, "nested too deeply"),
        ("speed = " + "1" * 5000, "not valid TOML"),
        ('directory = "data\\new"', "`directory` is 'data\\new', which holds a control character"),
        ('history = "~no-such-user/notes"', "`history` is '~no-such-user/notes'"),
        ('[stores]\ncheckpoints = "cluster.toml"', "which is a file; name a folder"),
        (BUCKET.replace("https://", ""), "`stores.s3.endpoints`: bad S3 endpoint"),
        (BUCKET.replace(".invalid", ".invalid "), "`stores.s3.endpoints`: bad S3 endpoint"),
        (BUCKET.replace(".invalid", ".invalid:port"), "`stores.s3.endpoints`"),
        (BUCKET.replace("ours", "s3://ours"), "the bucket's name alone"),
        (BUCKET.replace("word", "word\xa0"), "`stores.s3.secret_key` has a space"),
    ],
    ids=lambda value: ascii(value[:30]),
)
def test_a_mistake_in_a_cluster_file_is_named(text, complaint, tmp_path):
    (tmp_path / "cluster.toml").write_text(text, encoding="utf-8")
    with pytest.raises(ConfigError, match=f"cluster.toml: .*{re.escape(complaint)}"):
        load_config(tmp_path / "cluster.toml")


@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
def test_any_line_end_will_do(line_end, tmp_path):
    (tmp_path / "cluster.toml").write_bytes(f"# ours\nspeed = 3\n{BUCKET}".replace("\n", line_end).encode())
    config = load_config(tmp_path / "cluster.toml")
    assert (config.speed, config.stores.s3.secret_key) == (3, "word")


@pytest.mark.parametrize(("folder", "text"), [("plain", 'directory = "donn\xe9es"'), ("donn\xe9es", "")])
def test_a_path_that_the_locale_cannot_spell_is_refused_with_its_key(folder, text, tmp_path):
    (tmp_path / folder).mkdir()
    (tmp_path / folder / "cluster.toml").write_text(text, encoding="utf-8")
    ascii_only = {**os.environ, "LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    command = [sys.executable, "-m", "ebbtide", "configure", "cluster.toml"]
    done = subprocess.run(command, cwd=tmp_path / folder, env=ascii_only, capture_output=True, text=True)
    assert done.returncode == 2 and "`directory`" in done.stderr and "UTF-8 locale" in done.stderr


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ('{"name":\xa0"w"}', "U+00A0 (no-break space)"),
        ("```json\n{}\n```", "remove the lines of ```"),
        ('{"name": "w",}', "no comma before a closing bracket"),
        ('{"faults": [{"at_s": 1, "what": "KILL_WORKER"}]}', "choose from kill_worker, "),
    ],
)
def test_a_mistake_in_a_workload_is_named(text, complaint, tmp_path):
    (tmp_path / "w.json").write_text(text, encoding="utf-8")
    with pytest.raises(workloads.WorkloadError, match=re.escape(complaint)):
        workloads.load(tmp_path / "w.json")
