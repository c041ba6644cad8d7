"""The failure of a call."""

from dataclasses import dataclass

CONNECTION_FAILED = "connection_failed"
"""Set by the client: no connection was established, so the request was not sent."""

NO_RESPONSE = "no_response"
"""Set by the client: the request may have been executed, but no valid response arrived."""

# A status proves nothing, because a proxy may have chosen it.
_REFUSAL_CODES = frozenset(
    {
        CONNECTION_FAILED,
        "commit_deadline_passed",
        "invalid_request",
        "unauthorized",
        "forbidden",
        "collection_not_found",
        "collection_exists",
        "cursor_expired",
        "snapshot_expired",
        "payload_too_large",
        "overloaded",
        "unavailable",
    }
)


@dataclass(eq=False)
class TidemarkError(Exception):
    """A request that was refused, or whose response did not arrive (`status` 0).

    After an unknown outcome, the write commits no later than `commit_deadline_ts`, or never.
    """

    status: int
    code: str
    message: str
    retryable: bool
    commit_deadline_ts: int | None = None

    def __post_init__(self) -> None:
        # Pickling, which carries an error between processes, rebuilds it from `args`.
        self.args = (self.status, self.code, self.message, self.retryable, self.commit_deadline_ts)

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @property
    def is_outcome_unknown(self) -> bool:
        """Whether a write or a drop that failed with this error may still have committed."""
        return self.code not in _REFUSAL_CODES
