# The vector lane embedded a corrected word's misspelling

**Found by** the independent tester of answers (`typos_embed_uncorrected_word`), with Greek, Arabic, Turkish, Polish and Russian words.

**Cause.** The embedding looked up standard tokens in the corrections, whose keys are the collection's tokens. They differ in folded letters and in `n't`.

**Fix.** The collection's analyzer locates each corrected word in the query, and the correction replaces those characters. Quoted text is no longer changed.

The embedding has the reported correction, which can be folded or a stem, so it equals that of a user who types the correction. I rejected keeping the unedited
characters: with an edit at an accented letter, that gives a third spelling, which is neither reported nor in a document.

**Cost.** Hybrid rankings with corrections can change, so cursors of 0.6.0 with `typos` expire.

**Test.** `TextMatchingTest.embeddingHasTheCorrectionInPlaceOfTheTypedWord`.
