"""Every state that each id of one collection has had, from a replay of the committed writes."""

import collections
from dataclasses import dataclass

NEVER = 1 << 62


@dataclass(slots=True)
class Row:
    """The state of an id from begin_ts until end_ts. A deleted id has no text."""

    id: str
    begin_ts: int
    version: int | None
    text: str | dict | None = None
    attributes: dict | None = None
    vector: list | None = None
    end_ts: int = NEVER

    def to_document(self):
        document = {
            "id": self.id,
            "texts" if isinstance(self.text, dict) else "text": self.text,
            "attributes": self.attributes,
            "commit_ts": self.begin_ts,
        }
        optional_fields = {"vector": self.vector, "version": self.version}
        return document | {name: value for name, value in optional_fields.items() if value is not None}


class CollectionModel:
    def __init__(self):
        self.rows_by_id = {}
        self.condition_counts = collections.Counter()

    def find_row(self, document_id, timestamp):
        return next((row for row in reversed(self.rows_by_id.get(document_id, ())) if row.begin_ts <= timestamp), None)

    def find_document(self, document_id, timestamp):
        row = self.find_row(document_id, timestamp)
        return row if row and row.text is not None else None

    def list_rows(self, timestamp):
        return [row for document_id in self.rows_by_id if (row := self.find_row(document_id, timestamp))]

    def add_row(self, row):
        rows = self.rows_by_id.setdefault(row.id, [])
        if rows:
            rows[-1].end_ts = row.begin_ts
        rows.append(row)

    def get_version(self, document_id):
        return self.rows_by_id[document_id][-1].version if document_id in self.rows_by_id else None

    def satisfies_condition(self, operation):
        if "if_commit_ts" not in operation:
            return True
        row = self.find_document(operation["id"], NEVER)
        is_satisfied = row is not None and row.begin_ts == operation["if_commit_ts"]
        self.condition_counts[f"conditions that {'held' if is_satisfied else 'failed'}"] += 1
        return is_satisfied

    def apply_upsert(self, upsert, timestamp):
        recorded = self.get_version(upsert["id"])
        if "version" not in upsert or recorded is None or upsert["version"] > recorded:
            fields = upsert.get("text", upsert.get("texts")), upsert.get("attributes", {}), upsert.get("vector")
            self.add_row(Row(upsert["id"], timestamp, upsert.get("version", recorded), *fields))

    def apply_delete(self, delete, timestamp):
        delete = {"id": delete} if isinstance(delete, str) else delete
        recorded = self.get_version(delete["id"])
        has_current_version = "version" not in delete or recorded is None or delete["version"] >= recorded
        if has_current_version and self.satisfies_condition(delete):
            self.add_row(Row(delete["id"], timestamp, delete.get("version", recorded)))

    def apply_patch(self, patch, timestamp):
        row = self.find_document(patch["id"], NEVER)
        if row and self.satisfies_condition(patch):
            attributes = {
                name: value
                for name, value in (row.attributes | patch.get("attributes", {})).items()
                if value is not None
            }
            self.add_row(Row(row.id, timestamp, row.version, row.text, attributes, patch.get("vector", row.vector)))

    def apply_write(self, request, timestamp):
        for upsert in request["upserts"]:
            self.apply_upsert(upsert, timestamp)
        for delete in request["deletes"]:
            self.apply_delete(delete, timestamp)
        for patch in request["patches"]:
            self.apply_patch(patch, timestamp)

    def apply_load(self, rows, created_ts):
        for row in rows:
            (self.apply_delete if row.get("deleted") else self.apply_upsert)(row, created_ts)
