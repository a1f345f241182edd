"""The client's calls that read what a job has saved: its result, its output, its arrays and its blocks' states."""

import hashlib
import logging
import os
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ebbtide.base.history import History
from ebbtide.client.errors import ClashError, ClientError, DamagedDataError
from ebbtide.client.selections import ArrayInfo, Iterations
from ebbtide.client.transport import Transport, job_path, parse
from ebbtide.protocol import api

if TYPE_CHECKING:
    from numpy.typing import NDArray

    from ebbtide.client.saved import SavedData
    from ebbtide.client.sync.outcome import Occasion, Outcome

log = logging.getLogger(__name__)


class DataCalls:
    """Part of `Client`. All but `result` work on any job that has a checkpoint, and read the newest.

    `iterations` is one iteration, a range or a slice. What is damaged in every copy raises `DamagedDataError`, which
    holds all the rest.
    """

    _transport: Transport
    _history: History

    def answer(self, job: str) -> api.Result:
        """The result still encoded, with the digest of the final state."""
        value, digest, iterations = self._answer(job)
        return api.Result(bytes(value), digest, iterations)

    def result(self, job: str) -> Any:
        """What block 0 returned from the job's `result`."""
        from ebbtide.job.values import loads

        return loads(self._answer(job)[0])

    def result_size(self, job: str) -> int:
        """How many bytes `result` would fetch."""
        return self._saved(job).result_size()

    def digest(self, job: str) -> str:
        """The checksum of a completed job's final state."""
        manifest = self._saved(job).final(lambda published: published.manifest)
        self._history.note("result", job=job, digest=manifest.digest, iterations=manifest.iteration)
        return manifest.digest

    def state(self, job: str, block: int) -> Any:
        """The last saved state of one block."""
        return self._saved(job).state(block, lambda value: value.load())

    def outputs(self, job: str, iterations: Iterations = None) -> list[tuple[int, int, Any]]:
        """(iteration, block, value) for all that the job has emitted, up to its last saved iteration."""
        return self._saved(job).outputs(iterations)

    def arrays(self, job: str, iterations: Iterations = None) -> dict[str, ArrayInfo]:
        """The arrays that the job's blocks have written, by name."""
        return self._saved(job).describe_arrays(iterations)

    def array(self, job: str, name: str, iteration: int | None = None, region: Any = ...) -> "NDArray[Any]":
        """An array that blocks have written, by default the last of that name. Only its `region` is fetched."""
        return self._saved(job).array(name, iteration, region)

    def save(
        self,
        job: str,
        path: Path | str,
        *,
        array: str | None = None,
        outputs: bool = False,
        block: int | None = None,
        iterations: Iterations = None,
    ) -> None:
        """Streams the result, or else an array, the outputs or a block's state, to a .npy, .npz or .h5 file."""
        if (array is not None) + outputs + (block is not None) > 1:
            raise ClientError("give only one of `array`, `outputs` and `block`")
        if iterations is not None and array is None and not outputs:
            raise ClientError("`iterations` goes with `array` or `outputs`")
        self._saved(job).save(Path(path), array, outputs, block, iterations)

    def files(self, job: str) -> dict[str, int]:
        """The name and size of each file that the job wrote in its working directory, and that has been stored."""
        return self._saved(job).files()

    def save_files(self, job: str, folder: Path | str) -> list[Path]:
        """Syncs a folder with all that the job has written, and returns the paths of the regular files.

        Raises `ClashError` if the job has appended to a file that has changed here in some other way.
        """
        from ebbtide.client.sync.listing import shown

        outcome = self._sync(job, Path(folder), "fetch")
        for remark in (
            *outcome.remarks,
            *outcome.on_kept,
            *(outcome.clashes if outcome.errors or outcome.losses else ()),
        ):
            log.warning("%s", remark)
        for name, error in outcome.errors.items():
            if isinstance(error, OSError):
                raise OSError(error.errno, error.strerror, os.path.join(folder, shown(name)))
        root = Path(folder).resolve()
        paths = [folder / path.relative_to(root) if path.is_relative_to(root) else path for path in outcome.files]
        if losses := outcome.losses + [f"the file {shown(name)}: {error}" for name, error in outcome.errors.items()]:
            raise DamagedDataError(losses, paths)
        if outcome.clashes:
            raise ClashError(outcome.clashes, paths)
        return paths

    def missed_files(self, job: str) -> list[str]:
        """A sentence for each file of this host, above its directory, that a completed program has sought in vain."""
        return self._saved(job).missed_files()

    def sync(self, job: str, folder: Path | str = ".", *, has_stopped: bool = True) -> "Outcome":
        """Changes the job's directory as the job has changed its copy since the last sync, as `ebbtide run` does.

        Until the job `has_stopped`, a name that somebody else has changed too is left alone.
        """
        return self._sync(job, Path(folder), "stop" if has_stopped else "save")

    def _sync(self, job: str, folder: Path, occasion: "Occasion") -> "Outcome":
        status = parse(self._transport.request("GET", job_path(job), None, None), api.JobStatus)
        return self._saved(status.id).sync(status, folder, occasion)

    def _answer(self, job: str) -> tuple[bytes | bytearray | memoryview, str, int]:
        value, digest, iterations = self._saved(job).answer()
        self._history.note(
            "result", job=job, digest=digest, iterations=iterations, value=hashlib.sha256(value).hexdigest()
        )
        return value, digest, iterations

    def _saved(self, job: str) -> "SavedData":
        from ebbtide.client.saved import SavedData  # brings in NumPy, which most commands do without

        return SavedData(self._transport, job)
