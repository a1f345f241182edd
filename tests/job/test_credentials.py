"""Which of the submitter's variables are taken for credentials, and so stay out of the job and its checkpoints."""

import pytest

from ebbtide.job.environment import submitted

SECRET = "0123456789abcdef0123456789abcdef"


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *((name, SECRET) for name in ("DB_PASSWORD", "PGPASS", "DBPASS", "MYSQL_PWD", "LDAP_PW", "TOKEN2")),
        ("DATABASE", f"postgres://me:{SECRET}@db.example/runs"),
        ("DATABASE", f"Server=db.example;Uid=me;Pwd={SECRET}"),
        ("STORAGE", f"AccountName=me;AccountKey={SECRET}"),
        ("REMOTE", f"https://{SECRET}@git.example/solver"),
        ("MESH_URL", f"https://files.example/mesh?sv=1&sig={SECRET}"),
        ("MESH_URL", f"https://files.example/mesh?access_token={SECRET}"),
        ("HEADER", f"Authorization: Bearer {SECRET}"),
        ("LOGIN", f'{{"user": "me", "password": "{SECRET}"}}'),
    ],
)
def test_a_credential_is_left_out_and_named(monkeypatch, name, value):
    monkeypatch.setenv(name, value)
    environment, remarks = submitted({})
    assert name not in environment and name in str(remarks) and SECRET not in str(remarks)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("BANDPASS", "3"),
        ("ECUT_PW", "40"),
        ("MAX_TOKENS", "512"),
        ("COMMIT", SECRET),
        ("REMOTE", "ssh://git@git.example/solver"),
        ("MESH_URL", "https://files.example/mesh?key=fine"),
        ("SOLVER_OPTIONS", "sig=0.5;tol=1e-9"),
    ],
)
def test_a_setting_that_resembles_one_goes_with_the_job(monkeypatch, name, value):
    monkeypatch.setenv(name, value)
    assert submitted({})[0][name] == value
