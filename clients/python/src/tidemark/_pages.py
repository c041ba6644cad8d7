"""Iterators whose `next` may be repeated after an error. A generator that has raised would report its end instead."""

from collections.abc import Callable, Iterator
from typing import Any

from tidemark import models


class PageIterator(Iterator[Any]):
    def __init__(self, fetch_page: Callable[[dict[str, Any]], Any], fields: dict[str, Any]) -> None:
        self._fetch_page = fetch_page
        self._next_fields: dict[str, Any] | None = fields

    def __next__(self) -> Any:
        if self._next_fields is None:
            raise StopIteration
        page = self._fetch_page(self._next_fields)
        cursor = page["next_cursor"]
        self._next_fields = None if cursor is None else {**self._next_fields, "cursor": cursor}
        return page


class HitIterator(Iterator[models.Hit]):
    def __init__(self, pages: Iterator[models.SearchResponse]) -> None:
        self._pages = pages
        self._page_hits: Iterator[models.Hit] = iter(())

    def __next__(self) -> models.Hit:
        while (hit := next(self._page_hits, None)) is None:
            self._page_hits = iter(next(self._pages)["hits"])
        return hit
