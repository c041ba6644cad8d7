"""A brute-force search at any timestamp, written from docs/scoring.md and docs/search.md, for corpus.WORDS."""

import collections
import math
import re
from dataclasses import dataclass, field

import corpus
import numpy as np

WORD_IDS = {word: index for index, word in enumerate(corpus.WORDS)}
RANK_CONSTANT = 60


def compute_word_signs(word):
    mask, value = (1 << 64) - 1, 0xCBF29CE484222325
    for byte in word.encode():
        value = (value ^ byte) * 0x100000001B3 & mask
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & mask
    value = (value ^ value >> 27) * 0x94D049BB133111EB & mask
    value ^= value >> 31
    return [1 if value >> bit & 1 else -1 for bit in range(64)]


WORD_SIGNS = np.array([compute_word_signs(word) for word in corpus.WORDS], np.int8)


def list_single_edits(word):
    letters = "abcdefghijklmnopqrstuvwxyz"
    for index in range(len(word) + 1):
        head, tail = word[:index], word[index:]
        yield from (head + letter + rest for letter in ["", *letters] for rest in (tail, tail[1:]))
        yield head + tail[1:2] + tail[:1] + tail[2:]


@dataclass
class Hit:
    index: int
    score: float
    lanes: dict = field(default_factory=dict)


class SearchIndex:
    """Columns of all versions of all documents, in the order of their ids."""

    def __init__(self, model, vector_dimensions, text_fields):
        self.rows = [row for key in sorted(model.rows_by_id) for row in model.rows_by_id[key] if row.text is not None]
        self.indexes = {(row.id, row.begin_ts): index for index, row in enumerate(self.rows)}
        self.begin_ts = np.array([row.begin_ts for row in self.rows])
        self.end_ts = np.array([row.end_ts for row in self.rows])
        self.columns = {
            name: np.array([self.encode_value(row.attributes.get(name, -1)) for row in self.rows])
            for name in ("status", "priority", "thread")
        }
        self.text_fields = text_fields or {"text": 1}
        field_words = [
            [(row.text.get(name, "") if text_fields else row.text).split() for name in self.text_fields]
            for row in self.rows
        ]
        tokens = [np.array([WORD_IDS[word] for words in fields for word in words], np.int16) for fields in field_words]
        self.field_lengths = np.array([[len(words) for words in fields] for fields in field_words])
        self.token_fields = np.repeat(
            np.tile(np.arange(len(self.text_fields)), len(self.rows)), self.field_lengths.ravel()
        )
        self.lengths = np.array([len(row_tokens) for row_tokens in tokens])
        self.tokens = np.concatenate(tokens)
        self.token_rows = np.repeat(np.arange(len(self.rows), dtype=np.int32), self.lengths)
        self.positions = np.split(
            np.argsort(self.tokens, kind="stable"), np.bincount(self.tokens, minlength=len(WORD_IDS)).cumsum()
        )
        self.has_client_vectors = bool(vector_dimensions)
        if vector_dimensions:
            vectors = [row.vector or [0] * vector_dimensions for row in self.rows]
        else:
            vectors = [WORD_SIGNS[np.unique(row_tokens)].sum(0, np.int8) for row_tokens in tokens]
        # Sums of these small integers are exact in float32.
        self.vectors = np.array(vectors, np.float32)
        self.squared_norms = (self.vectors**2).sum(1).astype(np.float64)

    @staticmethod
    def encode_value(value):
        return corpus.STATUSES.index(value) if isinstance(value, str) else value

    def select_live_rows(self, timestamp):
        return (self.begin_ts <= timestamp) & (timestamp < self.end_ts)

    def evaluate_filter(self, condition):
        if "not" in condition:
            return ~self.evaluate_filter(condition["not"])
        for name, operation in (("and", np.logical_and), ("or", np.logical_or)):
            if name in condition:
                return operation.reduce([self.evaluate_filter(child) for child in condition[name]])
        column = self.columns[condition["field"]]
        if "exists" in condition:
            return (column >= 0) == condition["exists"]
        if "gte" in condition:
            return (column >= condition["gte"]) & (column < condition["lt"])
        return np.isin(column, condition["in"] if "in" in condition else [self.encode_value(condition["eq"])])


class ReferenceSearch:
    """One request at one snapshot. `hits` is the start of the whole ranking, and has up to `hit_count` elements."""

    def __init__(self, index, request, timestamp, has_stemming, hit_count):
        self.index, self.request, self.hit_count = index, request, hit_count
        self.stems = corpus.STEMS if has_stemming else {}
        self.live = index.select_live_rows(timestamp)
        self.visible = self.live & index.evaluate_filter(request["filter"]) if "filter" in request else self.live
        self.window = request.get("rank_window", max(100, request["limit"]))
        self.weights = request.get("weights", {"keyword": 1, "vector": 1 if index.has_client_vectors else 0.02})
        searched_fields = request.get("search_fields", index.text_fields)
        self.field_weights = np.array(
            [weight * (name in searched_fields) for name, weight in index.text_fields.items()]
        )
        self.lengths = index.field_lengths @ self.field_weights
        self.parse_query()
        self.matches, self.scores = {}, {}
        if request["mode"] != "vector":
            self.score_keyword_lane()
        if request["mode"] != "keyword":
            self.score_vector_lane()
        self.hits = self.rank_hits()[:hit_count]

    def parse_query(self):
        query = self.request["query"]
        self.excluded_words = re.findall(r"-(\w+)", query)
        self.phrases = [phrase.split() for phrase in re.findall(r'"(.*?)"', query)]
        self.words = re.findall(r"\w+", re.sub(r"-\w+", "", query))
        self.corrections = {}
        for word in self.words if self.request.get("typos") else []:
            counts = {edit: self.count_visible_documents(edit) for edit in list_single_edits(word) if edit in WORD_IDS}
            if not counts.get(word) and any(counts.values()):
                self.corrections[word] = min(counts, key=lambda edit: (-counts[edit], edit))
        self.words = [self.corrections.get(word, word) for word in self.words]
        self.conditions = np.ones(len(self.live), bool)

    def count_visible_documents(self, word):
        return int((self.count_occurrences(word) > 0)[self.visible].sum())

    def list_word_ids(self, word):
        forms = (
            [form for form, stem in self.stems.items() if stem == self.stems[word]] if word in self.stems else [word]
        )
        return [WORD_IDS[form] for form in forms if form in WORD_IDS]

    def list_positions(self, word_ids):
        return np.concatenate([np.zeros(0, int), *(self.index.positions[word_id] for word_id in word_ids)])

    def count_positions(self, positions):
        weights = self.field_weights[self.index.token_fields[positions]]
        return np.bincount(self.index.token_rows[positions], weights, len(self.live))

    def count_occurrences(self, word):
        return self.count_positions(self.list_positions(self.list_word_ids(word)))

    def match_phrase(self, first_word, second_word):
        starts = self.list_positions(self.list_word_ids(first_word))
        starts = starts[starts + 1 < len(self.index.tokens)]
        is_followed = np.isin(self.index.tokens[starts + 1], self.list_word_ids(second_word))
        is_followed &= self.index.token_fields[starts] == self.index.token_fields[starts + 1]
        return (
            self.count_positions(
                starts[is_followed & (self.index.token_rows[starts] == self.index.token_rows[starts + 1])]
            )
            > 0
        )

    def score_keyword_lane(self):
        terms = [self.stems.get(word, word) for word in self.words]
        groups = [{self.stems.get(word, word) for word in group} for group in self.request.get("synonyms", [])]
        synonyms = {term: {term}.union(*(group for group in groups if term in group)) for term in terms}
        all_terms = [*dict.fromkeys(terms), *sorted(set().union(*synonyms.values()) - set(terms))]
        frequencies = {term: self.count_occurrences(term) for term in all_terms}
        document_count = int(self.live.sum())
        average_length = int(self.lengths[self.live].sum()) / document_count
        scores = np.zeros(len(self.live))
        for frequency in frequencies.values():
            rows = np.flatnonzero(frequency)
            rows = rows[self.live[rows]]
            idf = math.log(1 + (document_count - len(rows) + 0.5) / (len(rows) + 0.5))
            length_factor = 1.2 * (0.25 + 0.75 * self.lengths[rows] / average_length)
            scores[rows] += idf * frequency[rows] / (frequency[rows] + length_factor)
        clauses = [np.logical_or.reduce([frequencies[synonym] > 0 for synonym in synonyms[term]]) for term in terms]
        if self.request.get("prefix"):
            word_ids = [word_id for word, word_id in WORD_IDS.items() if word.startswith(self.words[-1])]
            clauses[-1] = clauses[-1] | (self.count_positions(self.list_positions(word_ids)) > 0)
            scores += clauses[-1]
        for phrase in self.phrases:
            self.conditions &= self.match_phrase(*phrase)
        for word in self.excluded_words:
            self.conditions &= self.count_occurrences(word) == 0
        if self.request.get("match") == "all":
            self.conditions &= np.logical_and.reduce(clauses)
        self.matches["keyword"] = self.visible & self.conditions & np.logical_or.reduce(clauses)
        self.scores["keyword"] = scores.astype(np.float32)

    def score_vector_lane(self):
        vector = self.request.get("vector") or np.sum([compute_word_signs(word) for word in set(self.words)], 0)
        vector = np.array(vector, np.float32)
        norms = np.sqrt(float(vector @ vector) * self.index.squared_norms)
        self.matches["vector"] = self.visible & self.conditions & (norms > 0)
        self.scores["vector"] = ((self.index.vectors @ vector) / np.where(norms > 0, norms, 1)).astype(np.float32)

    def rank_lane(self, lane, count=None):
        """Returns row indexes. A stable sort keeps ties in the order of ids."""
        rows = np.flatnonzero(self.matches[lane])
        keys = -self.scores[lane][rows]
        if sort := self.request.get("sort"):
            values = self.index.columns[sort["field"]][rows]
            keys = np.where(values < 0, math.inf, values if sort["order"] == "asc" else -values)
        if count is not None and count < len(rows):
            is_candidate = keys <= np.partition(keys, count)[count]
            rows, keys = rows[is_candidate], keys[is_candidate]
        return rows[np.argsort(keys, kind="stable")][:count].tolist()

    def create_lane_hit(self, lane, row, rank):
        return Hit(row, float(self.scores[lane][row]), {lane: (rank, float(self.scores[lane][row]))})

    def list_lane_hits(self, lane, count):
        return [self.create_lane_hit(lane, row, rank) for rank, row in enumerate(self.rank_lane(lane, count), 1)]

    def fuse_lanes(self):
        hits = {}
        for lane in ("keyword", "vector"):
            for lane_hit in self.list_lane_hits(lane, self.window):
                hit = hits.setdefault(lane_hit.index, Hit(lane_hit.index, 0.0))
                hit.score += self.weights[lane] / (RANK_CONSTANT + lane_hit.lanes[lane][0])
                hit.lanes |= lane_hit.lanes
        return [Hit(hit.index, float(np.float32(hit.score)), hit.lanes) for hit in hits.values() if hit.score > 0]

    def apply_boosts(self, hits):
        multipliers = np.zeros(len(hits))
        rows = np.array([hit.index for hit in hits], int)
        for boost in self.request["boosts"]:
            if "filter" in boost:
                factors = self.index.evaluate_filter(boost["filter"])[rows]
            else:
                values = self.index.columns[boost["field"]][rows]
                factors = np.where(values < 0, 0, 0.5 ** (abs(values - boost["origin"]) / boost["half_life"]))
            multipliers += boost["weight"] * factors
        for hit, multiplier in zip(hits, multipliers, strict=True):
            score = hit.score / (1 + multiplier) if hit.score < 0 else hit.score * (1 + multiplier)
            hit.score = float(np.float32(score))

    def rank_hits(self):
        mode = self.request["mode"]
        if mode != "hybrid" and "boosts" not in self.request:
            return self.collapse_hits(None) if "collapse" in self.request else self.list_lane_hits(mode, self.hit_count)
        hits = self.fuse_lanes() if mode == "hybrid" else self.list_lane_hits(mode, self.window)
        if "boosts" in self.request:
            self.apply_boosts(hits)
        hits.sort(key=lambda hit: (-hit.score, hit.index))
        return self.collapse_hits(hits) if "collapse" in self.request else hits

    def collapse_hits(self, window_hits):
        column, seen_keys = self.index.columns[self.request["collapse"]], set()

        def add_key(row):
            key = column[row] if column[row] >= 0 else -1 - row
            return key not in seen_keys and not seen_keys.add(key)

        hits = [hit for hit in window_hits or [] if add_key(hit.index)]
        rank, lanes = 0 if window_hits is None else self.window, list(self.matches)
        if self.request["mode"] == "hybrid":
            has_conditions = self.phrases or self.excluded_words or self.request.get("match") == "all"
            lanes = [lane for lane in lanes if self.weights[lane] > 0 and not (has_conditions and lane == "vector")]
        for lane in lanes:
            for row in self.rank_lane(lane):
                if len(hits) >= self.hit_count:
                    return hits
                if add_key(row):
                    rank += 1
                    hits.append(self.create_lane_hit(lane, row, rank))
                    if self.request["mode"] == "hybrid":
                        weight = min(weight for weight in self.weights.values() if weight > 0)
                        hits[-1].score = float(np.float32(weight / (RANK_CONSTANT + rank)))
        return hits

    def count_statuses(self):
        counts = collections.Counter(self.index.columns["status"][self.matches["keyword"]].tolist())
        ordered_codes = sorted(counts.keys() - {-1}, key=lambda code: (-counts[code], code))
        return [{"value": corpus.STATUSES[code], "count": counts[code]} for code in ordered_codes]
