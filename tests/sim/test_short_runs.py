"""A job whose every attempt saves only once must not keep what the earlier ones have stored."""

# ruff: noqa: F811

from tests.sim.test_copies import tell  # noqa: F401


def test_an_attempt_deletes_the_streams_that_earlier_attempts_have_replaced(tell):
    story = tell(upload_s=0.1, cpu_s=0.005, iterations=10_000, is_large=False, model="program")
    world, sizes = story.world, []
    for _ in range(8):
        saves = len(story.times("saved"))
        world.until(lambda: len(story.times("saved")) > saves)  # noqa: B023
        world.faults.crash_task()
        story.await_recovery()
        sizes.append(len({key.split("-")[1] for key in world.ground.blobs.keys(f"jobs/{story.job}/written/")}))
    assert 1 <= max(sizes) <= 3, sizes
