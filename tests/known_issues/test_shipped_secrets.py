"""See journal/bugs/other-secrets-are-shipped.md."""

import pytest

from ebbtide.job.loading.whole_folder import plan_folder

KEY = "-----BEGIN PRIVATE KEY-----\nnot a real one\n-----END PRIVATE KEY-----\n"
SECRETS = {".env": "DATABASE_PASSWORD=secret\n", "server.pem": KEY, "id_ed25519": KEY}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a fixed list of names is left out")
@pytest.mark.parametrize("name", SECRETS)
def test_a_secret_in_the_directory_goes_only_if_it_is_named(tmp_path, name):
    (tmp_path / name).write_text(SECRETS[name])
    assert tmp_path / name not in plan_folder(tmp_path, []).files
