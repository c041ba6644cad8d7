"""The JSON bodies of the HTTP API as typed dictionaries. docs/search.md and docs/feeds.md describe the fields."""

from collections.abc import Mapping, Sequence
from typing import Any, Literal, NotRequired, TypedDict

AttributeValue = str | int | float | bool | list[str] | list[int]
Analyzer = Literal["multilingual", "multilingual_english", "standard", "english"]
VersionUnit = Literal["milliseconds", "microseconds"]
Filter = Mapping[str, Any]


class CollectionSettings(TypedDict, total=False):
    partitions: int
    analyzer: Analyzer
    analyzer_revision: int
    text_fields: Mapping[str, int]
    vector_dimensions: int
    version_unit: VersionUnit


class CollectionInfo(TypedDict):
    name: str
    partitions: int
    analyzer: Analyzer
    analyzer_revision: NotRequired[int]
    text_fields: NotRequired[dict[str, int]]
    vector_dimensions: NotRequired[int]
    version_unit: NotRequired[VersionUnit]
    created_ts: int
    identity_ts: int
    published_ts: NotRequired[int]
    origin: NotRequired[str]
    document_count: int
    snapshot_ts: int


class Document(TypedDict):
    """Has texts in a collection with text_fields, and otherwise text."""

    id: str
    text: NotRequired[str]
    texts: NotRequired[Mapping[str, str | None]]
    attributes: NotRequired[Mapping[str, AttributeValue | None]]
    version: NotRequired[int]
    vector: NotRequired[Sequence[float]]


class Patch(TypedDict):
    """Sets the named attributes of an existing document, its vector, or both. None removes an attribute."""

    id: str
    attributes: NotRequired[Mapping[str, AttributeValue | None]]
    vector: NotRequired[Sequence[float]]
    if_commit_ts: NotRequired[int]
    """The patch applies only if the live document still has this `commit_ts`."""


class ConditionalDelete(TypedDict):
    """A delete that applies only if the live document still has the `commit_ts` `if_commit_ts`."""

    id: str
    if_commit_ts: int


class VersionedDelete(TypedDict):
    id: str
    version: int


class ReadOptions(TypedDict, total=False):
    min_ts: int
    snapshot_ts: int
    timeout_ms: int


class GetOptions(ReadOptions, total=False):
    fields: Sequence[str]


class ScanOptions(ReadOptions, total=False):
    limit: int
    cursor: str | None


class Sort(TypedDict):
    field: str
    order: NotRequired[Literal["desc", "asc"]]


class Facet(TypedDict):
    field: str
    interval: NotRequired[float]


class LaneWeights(TypedDict, total=False):
    keyword: float
    vector: float


class HighlightOptions(TypedDict, total=False):
    snippet_count: int
    snippet_length: int


class DecayBoost(TypedDict):
    field: str
    origin: float
    half_life: float
    weight: NotRequired[float]


class FilterBoost(TypedDict):
    filter: Filter
    weight: NotRequired[float]


class SearchOptions(ScanOptions, total=False):
    fields: Sequence[str]
    search_fields: Sequence[str]
    mode: Literal["hybrid", "keyword", "vector"]
    vector: Sequence[float]
    filter: Filter
    rank_window: int
    exact: bool
    cursor_ttl_ms: int
    match: Literal["any", "all", "filter"]
    phrases: bool
    exclusions: bool
    prefix: bool
    typos: bool
    synonyms: Sequence[Sequence[str]]
    boosts: Sequence[DecayBoost | FilterBoost]
    collapse: str
    count: bool
    facets: Sequence[str | Facet]
    facet_limit: int
    sort: Sort | Sequence[Sort]
    weights: LaneWeights
    highlight: bool | HighlightOptions
    explain: bool


class _StoredFields(TypedDict):
    id: str
    commit_ts: int
    version: NotRequired[int]
    text: NotRequired[str]
    texts: NotRequired[dict[str, str]]
    attributes: NotRequired[dict[str, AttributeValue]]


class StoredDocument(_StoredFields):
    vector: NotRequired[list[float]]


class TermScore(TypedDict):
    term: str
    term_frequency: int
    document_frequency: int
    idf: float
    score: float


class KeywordEntry(TypedDict):
    rank: int
    score: float
    length: NotRequired[int]
    terms: NotRequired[list[TermScore]]
    prefix_score: NotRequired[float]


class VectorEntry(TypedDict):
    rank: int
    score: float
    dot_product: NotRequired[float]
    query_norm: NotRequired[float]
    document_norm: NotRequired[float]


class Span(TypedDict):
    """Offsets into the document's text or field, in code points like Python's own string indexes."""

    start: int
    end: int


class Highlight(Span):
    field: NotRequired[str]
    text: str
    matches: list[Span]


class Hit(_StoredFields):
    score: float
    keyword: NotRequired[KeywordEntry]
    vector: NotRequired[VectorEntry]
    document_vector: NotRequired[list[float]]
    highlights: NotRequired[list[Highlight]]


class FacetCount(TypedDict):
    value: str | int | float | bool
    count: int


class Explanation(TypedDict):
    document_count: int
    average_length: float
    stages_ms: dict[str, float]


class Page(TypedDict):
    snapshot_ts: int
    next_cursor: str | None


class SearchResponse(Page):
    manifest_version: int
    hits: list[Hit]
    window_exhausted: NotRequired[bool]
    omits_matches: NotRequired[bool]
    unknown_fields: NotRequired[list[str]]
    corrections: NotRequired[dict[str, str]]
    match_count: NotRequired[int]
    facets: NotRequired[dict[str, list[FacetCount]]]
    explain: NotRequired[Explanation]


class ScanResponse(Page):
    documents: list[StoredDocument]
    deletes: list[VersionedDelete]


class GetResponse(TypedDict):
    snapshot_ts: int
    documents: list[StoredDocument]


class Change(TypedDict):
    commit_ts: int
    upserts: list[Document]
    deletes: list[str | VersionedDelete | ConditionalDelete]
    patches: NotRequired[list[Patch]]


class ChangesResponse(TypedDict):
    changes: list[Change]
    through_ts: int
    epoch_id: NotRequired[str]


class CollectionUsage(TypedDict):
    """A collection's size, and the totals of its requests since each broker and reader started."""

    name: str
    document_count: int
    stored_bytes: int
    search_count: int
    search_seconds: float
    reader_seconds: float
    read_count: int
    write_count: int
    write_bytes: int
    error_count: int
    missing_node_count: int


class Pin(TypedDict):
    pin_id: str
    snapshot_ts: int
    expires_ts: int
    hold_changes: bool


class Purge(TypedDict):
    purge_ts: int
    collection_known: bool


class PurgeBlocker(TypedDict):
    kind: str
    name: str
    message: str


class PurgeStatus(TypedDict):
    purge_ts: int
    complete: bool
    blockers: list[PurgeBlocker]
