"""The calls of the HTTP API."""

import functools
import os
import ssl
from collections import OrderedDict
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Self, Unpack, cast
from urllib.parse import quote, urlencode

from tidemark import models
from tidemark._endpoint import BrokerEndpoint
from tidemark._locks import ProcessLocks
from tidemark._pages import HitIterator, PageIterator
from tidemark._transport import Transport
from tidemark._writes import WriteSender
from tidemark.errors import TidemarkError

_DEFAULT_READ_TIMEOUT_MS = 1000
_DEFAULT_SCAN_TIMEOUT_MS = 30_000
_DEFAULT_PIN_TTL_MS = 600_000
_MAX_FEED_PAGE_COUNT = 16_384
_COMMIT_SLOT_COUNT = 1024


class Client:
    """A thread-safe client of one cluster. Every call raises `TidemarkError` when it fails.

    Args:
        urls: One broker or several. Calls rotate over them and avoid those that do not respond.
        api_key: Sent as a bearer token, and only over HTTPS or to a loopback address.
        ca_file: PEM certificates to trust instead of the system's.
        max_attempt_count: The attempts that a call makes over all brokers; 1 disables retries.
        read_your_writes: Whether a read without `snapshot_ts` waits for this client's writes to its collection.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        api_key: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        max_attempt_count: int = 8,
        read_your_writes: bool = True,
    ) -> None:
        ssl_context = None if ca_file is None else ssl.create_default_context(cafile=ca_file)
        brokers = [BrokerEndpoint(url, api_key, ssl_context) for url in ([urls] if isinstance(urls, str) else urls)]
        self._transport = Transport(brokers, max_attempt_count)
        self._writes = WriteSender(self._transport)
        self._read_your_writes = read_your_writes
        # Collections share slots, which bounds memory. A collision only makes a read wait for a later write.
        self._commit_timestamps = [0] * _COMMIT_SLOT_COUNT
        self._commit_locks = ProcessLocks()
        self._epoch_ids_by_ts: OrderedDict[int, str] = OrderedDict()
        self._epoch_locks = ProcessLocks()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections."""
        self._transport.close()

    def create_collection(self, collection: str, **settings: Unpack[models.CollectionSettings]) -> None:
        """Succeeds if the collection exists with these settings."""
        self._writes.commit_state("PUT", _format_path(collection), settings, "partitions")

    def get_collection(self, collection: str) -> models.CollectionInfo:
        return cast(
            models.CollectionInfo,
            self._transport.execute_call("GET", _format_path(collection), required_field="partitions"),
        )

    def get_usage(self, collection: str) -> models.CollectionUsage:
        return cast(
            models.CollectionUsage,
            self._transport.execute_call("GET", _format_path(collection) + "/usage", required_field="search_count"),
        )

    def delete_collection(self, collection: str) -> None:
        """Like a write, this is not repeated when its outcome is unknown."""
        path = _format_path(collection)
        self._writes.commit_collection_change("POST", path + "/drop", None, [path], "dropped_ts")

    def replace_collection(self, collection: str, source: str) -> int:
        """Gives `source` the name `collection` at one timestamp, which it returns, and drops the predecessor.

        Like a write, this is not repeated when its outcome is unknown.
        """
        paths = [_format_path(collection), _format_path(source)]
        published_ts = self._writes.commit_collection_change(
            "POST", _format_path(collection, "/replace"), {"source": source}, paths, "published_ts"
        )
        self._record_commit(collection, published_ts)
        return published_ts

    def write(
        self,
        collection: str,
        *,
        upserts: Sequence[models.Document] = (),
        deletes: Sequence[str | models.VersionedDelete | models.ConditionalDelete] = (),
        patches: Sequence[models.Patch] = (),
        timeout_ms: int = 5000,
        commit_deadline_ts: int | None = None,
    ) -> int:
        """Commits the operations atomically and returns `commit_ts`. After an error, check `is_outcome_unknown`.

        They commit at or before `commit_deadline_ts`, or never, even if no response arrives. By default it is about
        `timeout_ms` after the attempt, and after an unknown outcome a later write of one of these ids waits for it.
        """
        body = {"upserts": upserts, "deletes": deletes, "patches": patches, "timeout_ms": timeout_ms}
        earlier_ts = self._commit_timestamps[hash(collection) % _COMMIT_SLOT_COUNT]
        commit_ts = self._writes.commit_write(_format_path(collection), body, commit_deadline_ts)
        self._record_commit(collection, commit_ts, earlier_ts)
        return commit_ts

    def _record_commit(self, collection: str, commit_ts: int, earlier_ts: int = 0) -> None:
        """A write commits above `earlier_ts`, which was known before it was sent, unless a restore has undone that."""
        if self._read_your_writes:
            slot = hash(collection) % _COMMIT_SLOT_COUNT
            with self._commit_locks.get_lock():
                known_ts = self._commit_timestamps[slot]
                self._commit_timestamps[slot] = commit_ts if known_ts == earlier_ts else max(known_ts, commit_ts)

    def search(
        self, collection: str, query: str | None = None, **options: Unpack[models.SearchOptions]
    ) -> models.SearchResponse:
        """Returns one page of hits."""
        return cast(models.SearchResponse, self._execute_read(collection, "/search", {"query": query, **options}))

    def iterate_pages(
        self, collection: str, query: str | None = None, **options: Unpack[models.SearchOptions]
    ) -> Iterator[models.SearchResponse]:
        """Yields the pages of a search, all at one snapshot. Each is fetched when the iteration reaches it."""
        return self._follow_cursors(collection, "/search", {"query": query, **options})

    def iterate_hits(
        self, collection: str, query: str | None = None, **options: Unpack[models.SearchOptions]
    ) -> Iterator[models.Hit]:
        """Yields the hits of all pages. `limit` is the page size."""
        return HitIterator(self.iterate_pages(collection, query, **options))

    def get_documents(
        self, collection: str, ids: Sequence[str], **options: Unpack[models.GetOptions]
    ) -> models.GetResponse:
        return cast(models.GetResponse, self._execute_read(collection, "/get", {"ids": ids, **options}))

    def scan_pages(self, collection: str, **options: Unpack[models.ScanOptions]) -> Iterator[models.ScanResponse]:
        """Yields every document at one snapshot. A scan that outlasts the snapshot retention needs a pin."""
        return self._follow_cursors(collection, "/scan", {"timeout_ms": _DEFAULT_SCAN_TIMEOUT_MS, **options})

    def get_changes(
        self, collection: str, after_ts: int, limit: int = 1000, *, epoch_id: str | None = None
    ) -> models.ChangesResponse:
        """`epoch_id` is that of the page which `after_ts` comes from. The client remembers it for its recent pages."""
        epoch_id = epoch_id or self._epoch_ids_by_ts.get(after_ts)
        parameters = {"after_ts": after_ts, "limit": limit, **({"epoch_id": epoch_id} if epoch_id else {})}
        path = _format_path(collection, "/changes?" + urlencode(parameters))
        page = cast(models.ChangesResponse, self._transport.execute_call("GET", path, required_field="changes"))
        if "epoch_id" in page:
            with self._epoch_locks.get_lock():
                self._epoch_ids_by_ts[page["through_ts"]] = page["epoch_id"]
                if len(self._epoch_ids_by_ts) > _MAX_FEED_PAGE_COUNT:
                    self._epoch_ids_by_ts.popitem(last=False)
        return page

    def create_pin(
        self, *, ttl_ms: int = _DEFAULT_PIN_TTL_MS, snapshot_ts: int | None = None, hold_changes: bool | None = None
    ) -> models.Pin:
        """`hold_changes` also keeps the later changes. A retry may leave a second pin, which ends with its TTL."""
        body = {"ttl_ms": ttl_ms, "snapshot_ts": snapshot_ts, "hold_changes": hold_changes}
        return cast(models.Pin, self._transport.execute_call("POST", "/v1/pins", body, required_field="pin_id"))

    def renew_pin(self, pin_id: str, *, ttl_ms: int = _DEFAULT_PIN_TTL_MS) -> models.Pin:
        path = "/v1/pins/" + quote(pin_id, safe="")
        return cast(models.Pin, self._writes.commit_state("PUT", path, {"ttl_ms": ttl_ms}, "pin_id"))

    def release_pin(self, pin_id: str) -> None:
        self._writes.commit_state("DELETE", "/v1/pins/" + quote(pin_id, safe=""), None, "pin_id")

    def start_purge(self, collection: str) -> models.Purge:
        """Starts to erase everything deleted from a live or dropped collection; poll it with `get_purge`."""
        return cast(
            models.Purge,
            self._transport.execute_call(
                "POST", "/v1/admin/purges", {"collection": collection}, required_field="purge_ts"
            ),
        )

    def get_purge(self, purge_ts: int) -> models.PurgeStatus:
        return cast(
            models.PurgeStatus,
            self._transport.execute_call("GET", f"/v1/admin/purges/{purge_ts:d}", required_field="purge_ts"),
        )

    def get_status(self) -> dict[str, Any]:
        return cast(dict[str, Any], self._transport.execute_call("GET", "/v1/status", required_field="watermark_ts"))

    def _execute_read(self, collection: str, suffix: str, fields: Mapping[str, Any]) -> Any:
        body = {name: value for name, value in fields.items() if value is not None}
        slot = hash(collection) % _COMMIT_SLOT_COUNT
        commit_ts = self._commit_timestamps[slot]
        if "snapshot_ts" not in body and "cursor" not in body and commit_ts > body.get("min_ts", 0):
            body["min_ts"] = commit_ts
        timeout_ms = body.get("timeout_ms", _DEFAULT_READ_TIMEOUT_MS)
        try:
            return self._transport.execute_call(
                "POST", _format_path(collection, suffix), body, required_field="snapshot_ts", timeout_ms=timeout_ms
            )
        except TidemarkError as error:
            # If a restore has undone the commit, one read reports that, and later ones no longer ask for it.
            is_undone = error.code == "snapshot_expired" or "has not issued it" in error.message
            if is_undone and error.message.startswith("min_ts "):
                with self._commit_locks.get_lock():
                    if self._commit_timestamps[slot] == body.get("min_ts"):
                        self._commit_timestamps[slot] = 0
            raise

    def _follow_cursors(self, collection: str, suffix: str, fields: dict[str, Any]) -> Iterator[Any]:
        return PageIterator(functools.partial(self._execute_read, collection, suffix), fields)


def _format_path(collection: str, suffix: str = "") -> str:
    return "/v1/collections/" + quote(collection, safe="") + suffix
