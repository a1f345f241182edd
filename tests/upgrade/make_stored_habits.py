"""Makes the stored cluster for `test_stored_habits.py`. Run it with the Python of release 0.4.0 or 0.5.0:

    RELEASE/bin/python tests/upgrade/make_stored_habits.py tests/upgrade/habits-0.4.0.tar.gz

Each job of `habits.py` is stopped part of the way. `expected.json` has what each computes when it is not disturbed.
"""

import os

import habits
import make_stored_cluster as stored


def undisturbed(name, client):
    return client.result(client.wait(client.submit(f"{habits.__file__}:{name}", workers=1).id).id)


def start(folder):
    settings = {"directory": f"{folder}/cluster", **stored.SETTINGS}
    settings["tuning"] = {**settings["tuning"], "save_every_s": 10}
    return stored.up(stored.from_table(settings, stored.ClusterConfig))


def make(scratch, destination):
    with start(f"{scratch}/undisturbed") as cluster:
        results = {name: undisturbed(name, cluster.client()) for name in habits.NAMES}
    os.environ["NAP_S"] = "0.1"
    with start(scratch) as cluster:
        client, jobs = cluster.client(), {}
        for name in habits.NAMES:
            client.submit(f"{habits.__file__}:{name}", name=name, workers=1, policy="fixed")
            if name != "FailedReader":
                stored.wait_for(lambda name=name: client.job(name).iteration > 2)
                client.suspend(name)
            stored.wait_for(lambda name=name: client.job(name).state in ("suspended", "failed"))
            jobs[name] = {"status": {"state": client.job(name).state}, "result": results[name]}
        stored.wait_for(lambda: stored.count_archived(cluster))
        stored.kill(cluster)
        stored.pack(cluster.directory, stored.placeholders(cluster), {"jobs": jobs, "cost": {}}, destination)


if __name__ == "__main__":
    stored.main(make)
