"""What isolation and revocation do not cover. Each test sets up its own dummy files and users."""

import pytest

from ebbtide.control.core.requests.refusals import TokenError
from ebbtide.control.shell.tokens import Token
from ebbtide.protocol import api
from tests.control.world import World
from tests.known_issues.shown import Shown, expect
from tests.snapshot.hosts import HOSTS
from tests.snapshot.test_wall import outcomes


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@known("Landlock hides no names")
def test_an_isolated_job_does_not_see_closed_files_on_a_host_without_namespaces():
    (found,) = HOSTS["user_in_docker"].run(outcomes, ["print(os.path.getsize(f'{TOP}/cluster/token'))"])
    expect(found != str(len("text of cluster/token")), "it knows the file's size")


@known("the list of users is among the records that a backup holds")
def test_a_revoked_token_stays_revoked_when_a_backup_is_restored():
    world = World()
    name, user = world.commands.users.add_user(world.now, world.key(), api.NewUser(name="bob"))
    world.flush()
    backup = dict(world.store)
    world.commands.users.replace_token(world.now, world.key(), name, renew=False)
    world.flush()
    world.store = backup
    world.take_over()
    try:
        Token(name, user.serial).holder(world.core.users)
    except TokenError:
        return
    raise Shown("the token holds again")
