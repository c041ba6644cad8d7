"""The Python client of Tidemark. Start with `Client`; `tidemark.models` has the types of requests and responses."""

from tidemark.client import Client
from tidemark.errors import TidemarkError

__all__ = ["Client", "TidemarkError"]
