"""Generates documents and queries. Every word is one token under all analyzers, and only STEMS changes it."""

import itertools
import random

STEMS = {base + suffix: base for base in ("refund", "print", "load") for suffix in ("", "s", "ed", "ing")}
SYLLABLES = [consonant + vowel for consonant in "bdfglmnprstv" for vowel in "aeiou"]
PLAIN_WORDS = [first + second + "k" for first in SYLLABLES for second in SYLLABLES]
random.Random(0).shuffle(PLAIN_WORDS)
WORDS = PLAIN_WORDS[:20] + list(STEMS) + PLAIN_WORDS[20:]
CUMULATIVE_WEIGHTS = list(itertools.accumulate(1 / (rank + 3) for rank in range(len(WORDS))))
STATUSES = ["closed", "new", "open", "solved"]
VECTOR_DIMENSIONS = {"vectors": 24}


def choose_words(generator, count):
    return generator.choices(WORDS, cum_weights=CUMULATIVE_WEIGHTS, k=count)


def generate_vector(generator, collection):
    """Small integers make every dot product exact, in any order of summation."""
    return [generator.randint(-50, 50) for _ in range(VECTOR_DIMENSIONS[collection])]


def generate_attributes(generator):
    attributes = [
        ("status", generator.choice(STATUSES)),
        ("priority", generator.randrange(100)),
        ("thread", generator.randrange(300)),
    ]
    return dict(generator.sample(attributes, generator.choice([1, 2, 3, 3, 3])))


def generate_document(generator, collection, document_id):
    text = " ".join(choose_words(generator, generator.randint(1, 50)))
    document = {"id": document_id, "text": text, "attributes": generate_attributes(generator)}
    if collection in VECTOR_DIMENSIONS and generator.random() < 0.95:
        document["vector"] = generate_vector(generator, collection)
    return document


def generate_filter(generator, depth=0):
    match generator.randrange(7 if depth < 2 else 4):
        case 0:
            return {"field": "status", "eq": generator.choice(STATUSES)}
        case 1:
            minimum = generator.randrange(100)
            return {"field": "priority", "gte": minimum, "lt": minimum + generator.randint(1, 60)}
        case 2:
            return {"field": "thread", "in": generator.sample(range(300), generator.randint(1, 20))}
        case 3:
            return {"field": generator.choice(["status", "thread"]), "exists": generator.random() < 0.7}
        case 4:
            return {"not": generate_filter(generator, depth + 1)}
    return {generator.choice(["and", "or"]): [generate_filter(generator, depth + 1) for _ in range(2)]}


def generate_search(generator, collection):
    def has_option(probability):
        return generator.random() < probability

    mode = generator.choice(["hybrid", "hybrid", "keyword", "keyword", "vector"])
    words = choose_words(generator, generator.choice([1, 2, 2, 3, 3, 5, 12]))
    request = {"mode": mode, "limit": generator.choice([1, 10, 10, 10, 10, 40])}
    if has_option(0.4):
        # Readers cache the matches of repeated filters.
        request["filter"] = generate_filter(random.Random(generator.randrange(6)) if has_option(0.6) else generator)
    if mode != "keyword":
        request["exact"] = has_option(0.6)
        if collection in VECTOR_DIMENSIONS:
            request["vector"] = generate_vector(generator, collection)
    if mode == "hybrid" and has_option(0.3):
        request["weights"] = {"keyword": generator.choice([1, 0.5, 2]), "vector": generator.choice([0, 1, 3])}
        request["rank_window"] = generator.choice([40, 100, 250])
    if mode != "vector" and has_option(0.6):
        if has_option(0.25):
            request["match"], words = "all", words[:2]
        if has_option(0.2):
            request |= {"count": True, "facets": ["status"]}
        match generator.randrange(8):
            case 0:
                request["phrases"] = True
                words.append('"' + " ".join(generator.choices(WORDS[:32], k=2)) + '"')
            case 1:
                request["exclusions"] = True
                words.append("-" + choose_words(generator, 1)[0])
            case 2:
                request["prefix"] = True
                words.append(generator.choice(PLAIN_WORDS)[: generator.randint(3, 4)])
            case 3 if mode == "keyword":
                request["sort"] = {"field": "priority", "order": generator.choice(["asc", "desc"])}
            case 4:
                request["typos"] = True
                word, index = generator.choice(PLAIN_WORDS), generator.randrange(4)
                typo = word[:index] + generator.choice(["", "z", "z" + word[index]]) + word[index + 1 :]
                words = [word for word in words if word not in STEMS] + [typo]
            case 5:
                request["synonyms"] = [[words[0], *generator.sample(PLAIN_WORDS[:200], 2)]]
    if "sort" not in request and has_option(0.12):
        decay = {"field": "priority", "origin": generator.randrange(100), "half_life": 20, "weight": 2}
        request["boosts"] = [decay, {"filter": generate_filter(generator), "weight": 0.5}]
    if has_option(0.12):
        request["collapse"] = generator.choice(["thread", "priority"])
    if mode != "keyword" and ("boosts" in request or "collapse" in request):
        request["exact"] = True
    return request | {"query": " ".join(words)}
