"""A preemption may come while a machine already has a long notice of its time limit."""

from ebbtide.runtime.coordinator.notices import Notices


def test_a_shorter_notice_calls_for_another_save_and_a_repeated_one_does_not():
    def calls_for_save(now):
        return notices.calls_for_save(now, {1}, {1}, saved_at=10, store_s=1)

    notices = Notices()
    notices.add(0, [1], 1800)
    notices.add(100, [1], 1699)
    assert not calls_for_save(110)
    notices.add(200, [1], 60)
    assert calls_for_save(210) and notices.ending_soon(250) == {1}
