"""What weave.py and braid.c must compute, print and write. It uses no product code."""

import random
import subprocess
import tempfile
from pathlib import Path

P = 2_147_483_647
WIDTH, WIDE, DECK = 4, 20000, 77


def emits(iteration, block):
    return (iteration + block) % 5 == 0


def writes(iteration):
    return iteration % 16 == 3


def dumps(iteration, block):
    return iteration % 16 == 7 and block % 3 == 0


class Weave:
    """`salts` is [(first iteration, salt), ...], with one more for each `--from`, at which variables begin anew."""

    def __init__(self, seed, blocks, salts, hidden):
        self.seed, self.blocks, self.salts, self.hidden = seed, blocks, salts, hidden
        self.rows = [[seed + b for b in range(blocks)]]  # rows[k]: after k iterations
        self.sums = [[0] * blocks]

    def after(self, count):
        while len(self.rows) <= count:
            i, old = len(self.rows) - 1, self.rows[-1]
            if any(first == i for first, _ in self.salts):
                self._own, self._tally = [0] * self.blocks, [0] * self.blocks
                self._draws = [random.Random(self.seed * 1000 + b + i) for b in range(self.blocks)]
            salt, total = [salt for first, salt in self.salts if first <= i][-1], sum(old)
            more = [
                self.hidden * (self._own[b] + self._tally[b] + self._draws[b].getrandbits(20))
                for b in range(self.blocks)
            ]
            new = [(old[b] * 48271 + old[b - 1] * 7 + total + i + salt + more[b]) % P for b in range(self.blocks)]
            self._own = [(own * 3 + x) % P for own, x in zip(self._own, new, strict=True)]
            self._tally = [(tally + x) % P for tally, x in zip(self._tally, new, strict=True)]
            self.sums.append([s + x for s, x in zip(self.sums[-1], new, strict=True)])
            self.rows.append(new)
        return self.rows[count]

    def emitted(self, first, count):
        return [[i, b, self.after(i + 1)[b]] for i in range(first, count) for b in range(self.blocks) if emits(i, b)]

    def files(self, count):
        blocks = range(self.blocks)
        found = {
            f"f-{i}-{b}.txt": str(self.after(i + 1)[b])
            for i in range(max(0, count - 48), count)
            for b in blocks
            if dumps(i, b)
        }
        return found | {
            f"log-{b}.txt": "".join(f"{i} {self.after(i + 1)[b]}\n" for i in range(count)) for b in blocks if count
        }

    def printed(self, first, count):
        """By (rank, stream)."""
        found = {}
        for b in range(self.blocks):
            found[b, 1] = [f"O {b} {i} {self.after(i + 1)[b]}" for i in range(first, count) if (i + b) % 3 == 0]
            found[b, 2] = [f"E {b} {i} {self.after(i + 1)[b]}" for i in range(first, count) if (i + b) % 11 == 0]
        return found


def feed(seed, steps):
    """The program's standard input: a few numbers more than its steps read."""
    draw = random.Random(seed)
    return [draw.getrandbits(30) for _ in range((steps + 7) // 8 + 3)]


class Braid:
    def __init__(self, seed, ranks, steps, kib, pad, stdin, **_):
        self.blocks, self.steps, self.pad = ranks, steps, pad
        numbers, cells = feed(seed, steps) if stdin != "none" else [], kib * 128
        self.rows, ballast = [[seed + DECK + r for r in range(ranks)]], [{} for _ in range(ranks)]
        for i in range(steps):
            old, fed = self.rows[-1], 0 if i % 8 else numbers.pop(0) if numbers else 1
            earlier, width = i // 2 * 4099 % cells, WIDE if i % 5 == 2 else 1
            self.rows.append(
                [
                    (
                        old[r] * 48271
                        + (2 * old[r - 1] + width - 1) * 7
                        + sum(old)
                        + i
                        + fed
                        + (self.rows[i - 6][r] if i >= 7 else 0)
                        + ballast[r].get(earlier, earlier * 31 + r)
                    )
                    % P
                    for r in range(ranks)
                ]
            )
            for r in range(ranks):
                ballast[r][i * 4099 % cells] = self.rows[-1][r]
        self.rest = sum(numbers)

    def printed(self, *_):
        found = {}
        for r in range(self.blocks):
            steps = range(self.steps)
            found[r, 1] = [f"O {r} {i} {self.rows[i + 1][r]:0{self.pad}d}" for i in steps if (i + r) % 3 == 0] + [
                f"O {r} end {self.rows[-1][r]}"
            ]
            found[r, 2] = [f"E {r} {i} {self.rows[i + 1][r]}" for i in steps if (i + r) % 11 == 0]
        return found

    def log(self, r, every=1):
        return "".join(f"{i} {self.rows[i + 1][r]}\n" for i in range(0, self.steps, every))

    def outside(self):
        return {f"outside-{r}.txt": self.log(r, 3) for r in range(self.blocks)}

    def files(self):
        """Those that it has written at its end. It leaves deck.txt, and removes stale.txt."""
        found = {"notes.txt": f"notes\n{self.rows[-1][0]} {self.rest}\n"}
        for r in range(self.blocks):
            found[f"rank{r}/log.txt"] = self.log(r)
            last = sorted(range(max(0, self.steps - 7), self.steps), key=lambda i: i % 7)
            found[f"rank{r}/table.txt"] = "".join(f"{self.rows[i + 1][r]:10d}\n" for i in last)
            found |= {
                f"rank{r}/dump-{i}.txt": f"{self.rows[i + 1][r]}\n"
                for i in range(9, self.steps, 20)
                if i + 40 >= self.steps
            }
        return found


SHIPPED = {"deck.txt": f"{DECK}\n", "stale.txt": "stale\n", "notes.txt": "notes\n"}
MEDDLED = {"notes.txt": "my new notes\n", "mine.txt": "mine\n"}  # which the user writes after the submission


def compare(mpicc, mpiexec):
    """Compares the model of braid.c with runs under a stock MPI."""
    for ranks, steps, stdin in (4, 130, "file"), (3, 5, "none"):
        with tempfile.TemporaryDirectory() as top:
            (folder := Path(top, "case")).mkdir()
            for name, text in SHIPPED.items():
                (folder / name).write_text(text)
            subprocess.run([mpicc, "-w", "-O1", "-o", f"{top}/braid", Path(__file__).with_name("braid.c")], check=True)
            given = "".join(f"{n}\n" for n in feed(5, steps)) * (stdin != "none")
            done = subprocess.run(
                [mpiexec, "-n", str(ranks), "../braid", "5", str(steps), "0", "2", "0", "14"],
                cwd=folder,
                input=given,
                capture_output=True,
                text=True,
            )
            model = Braid(5, ranks, steps, 2, 14, stdin)
            assert {
                str(p.relative_to(folder)): p.read_text() for p in folder.rglob("*") if p.is_file()
            } == model.files() | {"deck.txt": SHIPPED["deck.txt"]}
            assert sorted(line for line in done.stdout.splitlines() if line[0] == "O") == sorted(
                line for (_, s), lines in model.printed().items() if s == 1 for line in lines
            )
    print("the model agrees with", mpiexec)
