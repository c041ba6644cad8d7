# The Java client stored NaN as a string

**Found by** the independent testers of release 0.6.0 (`java_nan_attribute_becomes_string`). Infinities, dates and byte arrays became
strings too, in documents, patches and filters.

**Cause.** `Attributes.normalizeValue` left unknown values for the broker to refuse, but Jackson had turned them into valid JSON by
then.

**Fix.** That method lists the types that it accepts, and refuses all others and non-finite numbers. An export file with such a number
is reported as damaged, with its line.

**Cost.** A program that passed an `Instant` or a `Date` must convert it itself. Enums, characters and UUIDs are still sent as strings.

**Tests.** `RequestValuesTest.refusesValuesThatJsonLacks`.
