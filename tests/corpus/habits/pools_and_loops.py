"""Pools of processes and threads, and event loops, that are kept between steps with work still under way."""

from tests.corpus.writing import STEPS, cases, habit, write_probe

TOP = """
import asyncio, multiprocessing, queue, threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from tally import add
"""
TALLY = """
import time
total = 0
def add(x):
    global total
    time.sleep(0.05)
    return (total := total + x)
"""
# How each is made, given work, and asked for the answer.
POOLS = {
    "threads": ("ThreadPoolExecutor(1)", "submit(add, x).result"),
    "executor": ("ProcessPoolExecutor(1)", "submit(add, x).result"),
    **{
        method: (f"multiprocessing.get_context('{method}').Pool(1)", "apply_async(add, [x]).get")
        for method in ("fork", "spawn", "forkserver")
    },
}


def write(folder, body):
    (folder / "tally.py").write_text(TALLY)
    write_probe(folder, body, TOP)


@habit
@cases("kind", POOLS)
def pool(folder, kind):
    body = f"""
        def build(self): self.pool, self.pending = {POOLS[kind][0]}, int
        def see(self, block):
            last, x = self.pending(), block.index + block.iteration
            self.pending = self.pool.{POOLS[kind][1]}
            return last
    """
    write(folder, body)


@habit
@cases("kind", ["asyncio", "uvloop"])
def loop_with_a_waiting_task(folder, kind):
    body = f"""
        def build(self):
            self.loop, self.asked, self.told = __import__("{kind}").new_event_loop(), asyncio.Queue(), asyncio.Queue()
            self.server = self.loop.create_task(self.serve())
        async def serve(self):
            for _ in range({STEPS}):
                self.told.put_nowait(await asyncio.to_thread(add, await self.asked.get()))
        def see(self, block):
            self.loop.call_later(0.01, self.asked.put_nowait, block.index + block.iteration)
            return self.loop.run_until_complete(self.told.get())
    """
    write(folder, body)


@habit
@cases("kind", ["asyncio", "uvloop"])
def loop_in_a_thread(folder, kind):
    body = f"""
        def build(self):
            self.loop, self.times = __import__("{kind}").new_event_loop(), []
            self.loop.call_soon(self.tick)
            threading.Thread(target=self.loop.run_forever, daemon=True).start()
        def tick(self): self.times.append(self.loop.time()), self.loop.call_later(0.05, self.tick)
        async def after_a_tick(self, x):
            seen = len(self.times)
            while len(self.times) == seen: await asyncio.sleep(0.01)
            return add(x), self.times == sorted(self.times)
        def see(self, block):
            return asyncio.run_coroutine_threadsafe(self.after_a_tick(block.index), self.loop).result()
    """
    write(folder, body)


# How each begins to write the file `name`, and gives a call that waits for the end.
WRITERS = {
    "thread": "(one := threading.Thread(target=slowly, args=[name])).start() or one.join",
    "process": "(one := multiprocessing.Process(target=slowly, args=[name])).start() or one.join",
    "program": "subprocess.Popen(f'echo half > {name}; sleep 0.2; echo whole >> {name}', shell=True).wait",
}


@habit
@cases("kind", WRITERS)
def writer_in_the_background(folder, kind):
    top = """
        import multiprocessing, threading
        def slowly(name):
            with open(name, "w") as file: print("half", file=file, flush=True), time.sleep(0.2), file.write("whole")
    """
    body = f"""
        def build(self): self.wait = int
        def see(self, block):
            name, _ = f"{{block.index}}-{{block.iteration}}", self.wait()
            self.wait = {WRITERS[kind]}
        def result(self, block, seen): self.wait()
    """
    write_probe(folder, body, top)
