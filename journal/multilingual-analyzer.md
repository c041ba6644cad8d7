# Variants under plain BM25

With the `standard` analyzer, `BAĞLANTI`, `wifi`, `환불` or a phone number as bare digits matched nothing, and `2.10.1` ranked `2.1.10`
first. The constraint: scoring stays BM25 over a bag of document tokens and a list of distinct query terms, and a plain ASCII word gives
one token. So a text has folded *words*, and other spellings are additional tokens, the *variants*.

## Extra query terms overweight their word

The first design made every variant a query term. We expected exact accents to close the Vietnamese gap. They did not, and banking77
fell 0.013 below Lucene: `can't` scored three times (`can`, `t`, `cant`), and every accented word twice. These are keyword nDCG@10
figures from an in-memory BM25 over the server's tokens.

| Design | banking77 | hadoop-bugs | medquad | xquad |
|---|---:|---:|---:|---:|
| Lucene | 0.6752 | 0.5193 | 0.5294 | 0.8381 |
| `standard` | 0.6768 | 0.5212 | 0.5285 | 0.8995 |
| Folding only | 0.6768 | 0.5212 | 0.5285 | 0.8993 |
| Variants in documents only | 0.6766 | 0.5286 | 0.5287 | 0.8998 |
| Variants in queries too | 0.6619 | 0.5347 | 0.5289 | 0.8969 |
| Final, on a cluster | 0.6788 | 0.5370 | 0.5279 | 0.9024 |

**Apostrophes.** On banking77, making `n't` part of its word gave 0.6738; `'m 'd 'll 've 're` too, 0.6767; `'s` too, 0.6791. We took only
`n't`: with the others, `john` loses `John's`, and type-ahead goes blank at `we'l`. The remaining apostrophe variants are minor, like accents.

**Accents.**

| The exact spelling is a query term | xquad | es | ro | tr | vi |
|---|---:|---:|---:|---:|---:|
| Lucene | 0.8381 | 0.9239 | 0.8801 | 0.8256 | 0.9433 |
| Never (`standard`) | 0.8995 | 0.9245 | 0.8879 | 0.8628 | 0.9231 |
| Always | 0.8969 | 0.9100 | 0.8678 | 0.8264 | 0.9216 |
| In queries of up to 8 words | 0.9001 | 0.9209 | 0.8806 | 0.8332 | 0.9224 |
| Up to 6 (chosen) | 0.9026 | 0.9230 | 0.8854 | 0.8464 | 0.9234 |
| Up to 4 | 0.9038 | 0.9252 | 0.8872 | 0.8528 | 0.9241 |
| Instead of the folded word | 0.9053 | 0.9278 | 0.8834 | 0.8533 | 0.9437 |
| Always, with weight 0.5 on both terms | 0.9059 | 0.9317 | 0.8862 | 0.8545 | 0.9403 |

In a short query the accent is the only thing that tells two words apart. We chose 6 over 4 because a Vietnamese word is usually two
tokens. Scoring only the exact spelling loses tickets typed without accents, which this set lacks. **Weights of 0.5 are the best option**
and close the Vietnamese gap, but they need weighted query terms, which the constraint excludes. They would change no stored token.

## Other choices

- **Pairs, not only whole identifiers.** A token for the whole of `192.0.2.7` is absent from `http://192.0.2.7:80`. Pairs are
  independent of the context, and linear in number. With all variants, hadoop-bugs has 204 tokens a document instead of 140, and 62,582
  distinct ones instead of 19,274; medquad has 204 instead of 200.
- **Single CJK characters are indexed but are not query terms.** As terms they gained 0.004 for Chinese, but `手机` would match `机场`.
  Interleaving them with the pairs (A, AB, B) lets the phrase `SIM卡` match `SIM卡坏了` with no special case.
- **Hangul as pairs** handles particles and unspaced compounds without a dictionary. Under `"match": "all"`, a query's final particle
  is optional. A stem of one syllable keeps it, or else `회의` (meeting) would match `회사` (company).
- **One-letter Arabic and Hebrew prefixes are removed only in documents.** On both sides, `שלום` (hello) and `כלום` (nothing) would share `לום`.
- **`đ` has a `dj` spelling only outside Vietnamese syllables.** In every word, `DJI` would match the common Vietnamese word `đi`. Vietnamese has
  `đ` only at the start of a syllable, so `Đoković` and `između` are distinguishable. The few Serbian words of that form, such as `đon`, get no `dj`.
- **Marks are folded by script**, because a Thai or Hindi word without its marks is another word.

## Separators that depend on their context

- **A zero-width space becomes a hyphen.** It separates words, but also marks a line break inside a long one, and a connector gives both readings.
  Inside Thai or Chinese it is still dropped, because a query typed without it needs the pair that spans it.
- **Em dashes and `ー` are hyphens only between digits.** Elsewhere `yes—no` would give `yesno`, and `ー` is a letter.
- **Codes in groups are found from a word that starts with a digit**, by scanning backward and forward, so the early return for other words is
  unchanged. The cost: `A1B2 C3D4` is not joined, nor are groups of only letters, which cannot be told from words. Joining every word
  to a following number (`iphone 15`) would add a token to most numbers in prose. An IBAN gives a variant for each possible end, because
  `from 2020` looks like two more groups. Its checksum would select one end, but would lose a mistyped IBAN, which a ticket may be about.
- **Voicing marks are completed in the query.** An unvoiced variant in documents would make `カキ` (oyster) match `カギ` (key) in every search.
  Full-width kana has its mark in the same character, so it is not completed.

Together these rules changed nDCG@10 only for Russian, by +0.0005. Tokenization went from 1.89 to 1.95 ns of thread CPU time a byte for ASCII words,
which is within the noise, from 7.4 to 8.0 for hadoop-bugs and from 23.1 to 23.6 for xquad: medians of 11 processes on a busy machine.

## Speed

Tokenization in ns of thread CPU time a byte, on a busy machine: the median of three processes, each the best of 25 passes.

| Text | `standard` | `multilingual` |
|---|---:|---:|
| ASCII words (medquad without punctuation and digits) | 2.5 | 2.2 |
| medquad | 2.2 | 3.0 |
| hadoop-bugs | 11 | 18 |
| xquad | 24 | 23 |

Before the early return for a word between two spaces, ASCII words took 2.9 against 2.2.

## Revision 2

`+12025550143`, `ada+shop@example.com`, `v2.10.3`, `16GB`, `0004711` and `🍋` missed their tickets. Merges copy tokens, so new rules need a revision.

**Where the revision is stored.** It is a further value of the stored analyzer enum, which log records, backups and queries already carry, so no
path can lose it. The API has a separate `analyzer_revision`: a name such as `multilingual_1` would have changed the description of existing
collections, and made a repeated `PUT` fail after an upgrade.

| Kind | Chosen | Rejected |
|---|---|---|
| Phone numbers | Both sides index the national number. Country codes are prefix-free, so 44 two-digit codes decide the length. | Every suffix of 7 or more digits: up to 8 tokens a number, and numbers that differ in the area code would match. |
| Units | The document splits `16GB`, and both sides join `16 GB`. | A list of units is never complete. Splitting the *word* would let `2fa` match `2`, and `16GB` match `16 cores, 8 GB`. |
| Emoji | Words. Normalization drops joiners and presentation selectors, so a family is its members. | Variants, which `"match": "all"` would not require. |
| Plus addresses | `+` connects, and stays in the joined form. | Dropping it makes `c++-client` equal `c-client`. |

Tokens grow by 0.1% on banking77, 0.4% on medquad, 0.6% on xquad and 2.0% on hadoop-bugs. The `real-text` workload has 0.6% more tokens, and its queries have 0.04% more postings.

The first version examined the first eight bytes of every word for `v2` and `INV0004711`, which made ASCII words about 15% slower. Now only a word that
ends in a digit is examined, and the early return also takes words before `, ` and `. `. Thread CPU ns a byte, with both versions alternating in one
process on a busy machine, the median of three processes:

| Text | Before | Revision 2 |
|---|---:|---:|
| Generated words such as `w123` | 3.2 | 3.4 |
| ASCII words | 3.1 | 2.8 |
| banking77 | 8.2 | 8.4 |
| medquad | 4.5 | 4.6 |
| hadoop-bugs | 15.2 | 14.8 |
| xquad | 46.4 | 48.2 |

Processes differed by up to 30%, and the two versions within a process by at most 13%, in either direction.

## Unicode version

Merges copy tokens, so a later ICU could make queries miss old documents without any error. The keyword file now ends with the version.
It is the bundled ICU's, and no token depends on the JDK's tables. A node refuses another version, and a checksum of every code point's
tokens fails a test if any upgrade changes one. Tokenizing the stored text again would avoid the refusal, but has no use until such an upgrade.
