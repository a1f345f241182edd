"""What an operator tells the pool. Times are policy seconds."""

from msgspec import Struct

from ebbtide.cloud.spec import Offer


class PoolSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """The machines' size, the quota, and the cloud's timing and billing."""

    slots_per_machine: int  # of a new machine, unless there are `offers`
    quota: int  # the most machines ever held, booting ones included
    boot_s: float = 90.0  # the longest that a healthy boot is expected to take
    least_boot_wait_s: float = 0.0  # however short `boot_s`, no machine is blamed sooner than this
    min_spare_slots: int = 0  # kept free on running machines, whatever the jobs need
    billing_s: float = 60.0  # a machine is billed for every started period of this length
    bills_by_second: bool = False  # or only for the first such period, and then by the second
    release_margin_s: float = 3.0  # a machine is released this long before its next period starts
    notice_s: float = 120.0  # the warning that the cloud gives of a preemption
    lease_s: float = 90.0  # a machine with no controller and no live job powers off after this long
    launch_burst: int = 5  # the cloud's limit on launch calls
    launches_per_s: float = 2.0
    choices: tuple[Offer, ...] = (Offer(),)  # `ProviderSpec.offers`
    list_every_s: float = 3.0
    listing_lag_s: float = 15.0  # the longest that the cloud's listing may trail the truth
    call_timeout_s: float = 10.0  # a cloud call with no answer by then is made again
    offers: dict[str, int] | None = None  # with own hosts: the slots of each machine that can be had, in launch order
    admit_by_load: bool = False  # see `PoolConfig`

    def __post_init__(self) -> None:
        positive = ("slots_per_machine", "billing_s", "launch_burst", "launches_per_s", "list_every_s")
        for name in (*positive, "call_timeout_s"):
            if not getattr(self, name) > 0:
                raise ValueError(f"{name} must be above 0, not {getattr(self, name)}")
        for name in ("quota", "boot_s", "min_spare_slots", "release_margin_s", "notice_s", "listing_lag_s"):
            if not getattr(self, name) >= 0:
                raise ValueError(f"{name} must be 0 or more, not {getattr(self, name)}")
        if self.release_margin_s >= self.billing_s:
            raise ValueError(f"release_margin_s ({self.release_margin_s}) must be below billing_s ({self.billing_s})")
