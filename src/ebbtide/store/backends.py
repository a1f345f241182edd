"""Opens a store by its settings. Only the backend in use is imported, since each adds to every worker's memory."""

from ebbtide.store.blobs import Blobs, BlobsSpec, DirectorySpec
from ebbtide.store.records import Records, RecordsSpec, SqliteSpec


def open_blobs(spec: BlobsSpec) -> Blobs:
    if isinstance(spec, DirectorySpec):
        from ebbtide.store.directory import DirectoryBlobs

        return DirectoryBlobs(spec)
    from ebbtide.store.s3 import S3Blobs

    return S3Blobs(spec)


def open_records(spec: RecordsSpec) -> Records:
    if isinstance(spec, SqliteSpec):
        from ebbtide.store.sqlite import SqliteRecords

        return SqliteRecords(spec)
    from ebbtide.store.etcd import EtcdRecords

    return EtcdRecords(spec)
