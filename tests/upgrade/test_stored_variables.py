"""Variables as release 0.4.0 saved them, for one block after one step."""

import base64
import subprocess
import zlib

from tests.ranks.test_generated import in_process

JOBS = """
import numpy as np, runpy, ebbtide
class Spawns(ebbtide.Job):
    blocks = 1
    def __init__(self, **given): self.chance = np.random.default_rng(given.get("seed", 4))
    def setup(self, block): return {}
    def step(self, block, state): self.seen = self.chance.spawn(1)[0].bit_generator.seed_seq.spawn_key
class ByPath(Spawns):
    def __init__(self): self.advance = runpy.run_path(__file__.replace("jobs", "model"))["advance"]
    def step(self, block, state): self.seen = self.advance()
class Sums(ebbtide.Job):
    blocks = 1
    def __init__(self): self.work = ebbtide.scratch(1)
    def setup(self, block): return {}
    def step(self, block, state): self.work[0] += 1; self.seen = float(self.work.sum())
class Hidden(Sums):
    def __init__(self):
        self.lib = __import__("ctypes").CDLL(__file__.replace("jobs.py", "hidden.so"))
        self.lib.begin()
    def step(self, block, state): self.seen = self.lib.count()
"""
MODEL = "t = 0\ndef advance():\n    global t\n    t += 1\n    return t"
SAVED = {
    "Spawns": (
        "eNpdVM9rE0EUTkzSJG3U1lqVCiKC0AoGf1FBiweLCA1GbU+CMszuTnfGbmbX2dnUgMVeaq0MCPb1JF48efDgzYs3/wL/BG8iiIIiHgR9s7spbZ"
        "cw+/Le2/e+9973pvi+XEiflcpmNZMK9+AePIEmakZyjanHTJMFEbAYlnPb8A6bS13OoJ2ZlvqmAeHLUDEwB2XSiXpNRaUXdpokEu5igOphQnwm"
        "maI6VMTFAzbAlBeE9MDsi1mw0HQ5lS6bPnMFzOiuGK4/dQFM5dbMdXxvwBrcXoW5HFw9R8BrrcJqrnuV6ybMkEXMpFYC6+ENU7aprLCfkA4Vkp"
        "DmfESXZAxtjIq/ZZgwAxkU4KPWn0ngY8ky8GOm5iQi0AK9TdVnmmqdllEXnShUOhAOmL2ZTDqhl2DdG8CPW6ymdi0IRBSLGCHOQaxTnHf7OPlh"
        "Pp6ldoLQXYyhVTQ1QoQUmhAwR5jjaOGx5v3QsV1ZjJsx7QrpYwtbjEUWRAUrTSLgZxGzZlZAzFmatWK/RVcfobhS3nyQa2zKvQ4m2ZrNVpsxIB"
        "bIkAQTvPRs2LsYXWr8EDd//n7+58XL811TEtKFZyN33jZO/nr37c3bueWldXHnUyExg5zGJBFSnz8HrYKpWZH5TOGfxIzvGO2u1EcJiXoPSSIz"
        "1pB5xrx59iBhdhrYyppp7FLNnnj9tYSjm4OJVhmbdigLT1zkYrOT4LCoUrQHpkEUc0MZa5W4Ou1X6omDlF7msgGWQDNFB7JwxVZ5FfgBU/F0L7"
        "K5zJ7kAqw/zawlU5yGdrs9+w+f9GgVNDjrM8OVL09vfj5z7Mfj7x8/nD769xcOwWmVJ/FEcuYEHds2+BEc/CSfiu15KifG7y1S2wkNbrXI7iQC"
        "UshY3FzTiCOqGMHF69AA2qbKZFeoUFqvaowbSYP0i7onsHr8vofRyhHVHLZzuRRnPK5MI79w/QqwruG2GZBUi65lgBmIepqncZGiTKkcSS1SOF"
        "vLQ+vjCV9oXCRT71IlqGOvEARZxctEM2UNVUzEaCf9thqEvs/6FbEIMd34UkqSrEFD/XulxPCG4JdR+x8m/sdf"
    ),
    "ByPath": (
        "eNpVUs2K1EAQnnV+kriKqyL4CAtCnkA8CJ4Wx931vDSdpCYpt9NpujuROQx4WUXoi1g+ku/iSwhWJxlwQyBFfVVfffWlTn48WIzPl/WvZIoWN3"
        "RDXynnzNM5EzIHXuxQgaPDjJ3dw0pZNkDbCfo9Q+fhNGKgvUXuDKsd6oo/DtSOmiw8EaKVqIXI3+4vpW9o+42u+D3QeUhkNUhdAoWXUBQeK8g/"
        "dUVupb51uZMD6pqZLgAM/RwpQdPFSX+g5nlIix6VR80jkxq89N7Gogxb01mvsKDweIpF21W9AkabF3d0TSF9pxQah463vCbnx30+HPdp0nuqPx"
        "r5mYdsZ8mbQnXlrWMZIRUCNXohqHkW1mxCb2K0ch5iwDIn5r9HEzdY684CRZ6HNWiw0nc2uh3WleUx/E/CI2ekBcGFrVS0DQnoAW2nY1XimEGq"
        "sSOr0ELJ/XtmW5no7P+eLN3kx/o1O/qGwoK+e7oKGy09DlFC2Ji9b0Ze3gqsnZWkxqL20flYU2GNnrcP2SAtyiIeB4tM+Ew82AgkPAhkO/Ymqq"
        "trOG4EhjW9/7Ps++liTo8+LIEvpHnF2X9Md/bG"
    ),
    "Sums": (
        "eNpVkkGL00AUx1vbNKnrgt4WRMGD2FOueih6kEXYYKDreQmT5jUzdjIJM5MuPRS81K0wN5/4CfxuHj151TdJCxpCMsx77z+/N/83HIwG3fMp+B"
        "b2q8EN3uBnjGnn0XHHTQ3YbCUkGNwdYw//iy3ZkgOmfej7KTQRpao1oLuAPLeigPhjnceaqbWJDdsIVaIbL5mU+BVnlG0NyBXuceECpjXboheX"
        "q/i21mtM00My3KMLVFs1FAoKu22AKt291Sv8crjDa5wlIzecU2p69Yee7pMMLOZJtMeDpYye8MeRcObOPD0oqwX15sYroQr6dRz8qTvPsooJlW"
        "Xxh7YymN7hgt4dwY47Jv7Y54LCd29+9YrtDvlzF+WtkFYokgxLsMxa7UGnompqbaXI0Z3366yqi1b6NviLPfG56FJK0RhhCPUaje143554+RP+"
        "rDt/kst6uTaYDF2UZUIJm2XIp26cADT+rIAaaxvkL4nQgl8QWq/2+6jGI690vwQFmtlae3PpWjW7VTQC7oFpmIaMHKyYxNSFoDZC18pnhYasZb"
        "KrmBZCw5Lqt/5eGmY5/nsBI9M3H8zJ/NfoBt6IhZsoZsUGvMCk2Vre6VJfoPWRJGq0UNYPic8pREnzQRjTDdOC5X4WCTKkqbSgfSCkg4BVXW0o"
        "67KEU0fQENP7n6O27e0/Ow3oCMhuPqfdvyvbIwE="
    ),
    "Hidden": (
        "eNpVUtuK1EAQnXV2cnFdVETwE+YpXyC+CcLigOvz0nQmNelyO53QXRnZhwFfvDz025Yf4Ef4T/6EYHUyIxoCKepy6pyTOvvxYDE9n1bf8zla3P"
        "ANf+FKMk+PmVgGILVDC4EPx9qT/2pbvTXAm7n081hax4tUA0ceZTKe79A18glgd2zK+FipTqNTqnqDTQOON1/5nbwHXselxZpjZrRrLHAs0kyV"
        "cqknQUj71dl4YPMsFvWIltDJirwF0kSe7zmW2A29pwnoco5V1zej4N2zef6ZrwX3tbU4BAyi6poDTfz7E39TCMvLvyzfj12Y9ieCWW377W0QEr"
        "FQCh2SUhxfQF0TNlB96OvKa3cbqqD36FqRfQUwJF4rMWUc2KxFBkEKRMa8+ffJ1Axb13vgtOlhCw68pt4n9+Oq8fqjk38UH4VBe1DS2GnLm5iD"
        "26PvXerKgyBoO02UDXrYyvydoJ0Pmgz/69kyzH6tXgrpVxwX/I3E48xpwn2iELPhjsyEK7rB+yOTYvDoKIlLPQ22SOJPLPfao67TsQjJXM6GwK"
        "dCLotAd9Nsbvu2hZMiGITT21/LcZwv6OLkwxLkYkwl2T9+mv2s"
    ),
}
RESUME = """
engine = Engine(ProgramRanks(Program({folder!r}, "jobs.py:{name}").__enter__(), {params}, None, {{}}), time.time)
try:
    engine.adopt(engine.build(0, None), {{}}, memoryview({saved!r}), inherits="changed" if {params} else None)
    perform(Stage.STEP, 1, {{engine: [0]}})
    engine.held[0].save_variables()
    seen = engine.held[0].rank.job.seen
except ebbtide.JobError as error:
    seen = engine.loss_behind(error) or f"failed: {{error}}"
assert {claim}, seen
"""


def resume(folder, name, claim, jobs=JOBS, **params):
    (folder / "jobs.py").write_text(jobs)
    (folder / "model.py").write_text(MODEL)
    saved = zlib.decompress(base64.b64decode(SAVED[name]))
    in_process(folder, RESUME.format(folder=str(folder), name=name, saved=saved, claim=claim, params=params))


def test_a_generator_remembers_how_many_it_has_spawned(tmp_path):
    resume(tmp_path, "Spawns", "seen == (1,)")


def test_the_changed_globals_of_a_module_loaded_by_path_are_lost(tmp_path):
    resume(tmp_path, "ByPath", "seen.startswith('the job changes t,')")


def test_a_new_seed_is_a_conflict_for_a_job_that_starts_from_one(tmp_path):
    resume(tmp_path, "Spawns", "'--variables' in seen", seed=5)
    resume(tmp_path, "Spawns", "seen == (1,)", steps=5)


WORK_SPACE = JOBS.replace("self.work[0] += 1", "self.work.fill(0); self.work[0] += 1")
HIDDEN = """
#include <stdlib.h>
static long key;
void begin(void) { key = ~(long)calloc(1, 4000); }
int count(void) { return ++*(int *)~key; }
"""


def test_a_scratch_array_is_lost_only_if_it_carries_data(tmp_path):
    resume(tmp_path, "Sums", "'the scratch array self.work' in str(seen)")
    resume(tmp_path, "Sums", "'scratch array' in str(seen)", JOBS.replace("scratch(1)", "scratch(1); self.work[:] = 0"))
    resume(tmp_path, "Sums", "seen == 1", WORK_SPACE)
    resume(tmp_path, "Sums", "seen == 1", WORK_SPACE.replace(".fill(0)", " *= 0"))


def test_a_scratch_array_is_followed_into_functions_and_under_its_other_names(tmp_path):
    passed = JOBS.replace("self.work[0] += 1", "count(self.work)") + "def count(sums): np.add(sums, 1, sums)"
    resume(tmp_path, "Sums", "'the scratch array self.work' in str(seen)", passed)
    viewed = JOBS.replace(
        "): self.work = ebbtide.scratch(1)", ", steps=0): self.work = ebbtide.scratch(1); self.flat = self.work[:]"
    )
    resume(
        tmp_path,
        "Sums",
        "seen == 1",
        viewed.replace("self.work[0] += 1", "self.flat[:] = 0; self.work[0] += 1"),
        steps=5,
    )
    partly = viewed.replace("self.work[:]", "self.work[1:]").replace("+= 1;", "+= 1; self.flat[:] = 0;")
    resume(tmp_path, "Sums", "'the scratch array self.work' in str(seen)", partly, steps=5)


def test_an_option_that_setup_set_in_a_package_is_lost(tmp_path):
    jobs = WORK_SPACE.replace("return {}", "import pandas; pandas.options.display.precision = 3; return {}")
    resume(tmp_path, "Sums", "'did not save pandas.options' in str(seen)", jobs)
    jobs = jobs.replace("display.precision = 3", "compute.use_numba = True")
    resume(tmp_path, "Sums", "'did not save pandas.options' in str(seen)", jobs)
    resume(tmp_path, "Sums", "seen == 1", WORK_SPACE.replace("return {}", "runpy = [0]; runpy[0] = 1; return {}"))


def test_memory_behind_a_hidden_pointer_is_lost_only_if_it_changes(tmp_path):
    for code, claim in (HIDDEN, "'hidden pointer' in str(seen)"), (HIDDEN.replace("++", "1 + "), "seen == 1"):
        words = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "hidden.so"]
        subprocess.run(words, input=code, text=True, check=True)
        resume(tmp_path, "Hidden", f"{claim} and 'failed' not in str(seen)")
