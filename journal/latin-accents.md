# Stripping Latin accents costs Vietnamese 0.02

The target for the keyword lane is nDCG@10 within 0.01 of Lucene's stock BM25 in every xquad language. Vietnamese missed it:
0.9231 against 0.9433. To isolate the cause, the reference ranked the same 1,190 queries over all 2,880 paragraphs, with chosen
combining marks protected from stripping.

| Marks kept on Latin letters | nDCG@10 |
|---|---:|
| None (the scoring rules) | 0.9231 |
| Horn | 0.9264 |
| Horn, hook above | 0.9298 |
| Horn, hook above, dot below | 0.9341 |
| All | 0.9430 |

Stripping explains the whole gap. Keeping the three marks that are mostly Vietnamese would just meet the target. We did not
take it: `viet` would no longer match `Việt`, the promise that accents are stripped would hold for some letters only, and the
gain would rest on a test set whose queries are all fully accented. We report the miss instead. The proper fix is a collection
setting that keeps accents, which has not been built. [multilingual-analyzer.md](multilingual-analyzer.md) has later attempts.
