# Java requests changed after their construction

**Found by** the independent tester of the clients. A loop that refilled one list for each `Document` stored the last content in
all of them.

**Cause.** The map of attributes was copied, but not its values. `SearchRequest` and `GetRequest` kept their lists of facets and
fields.

**Fix.** The constructors copy those lists, and any collection, object array, character sequence or atomic value in an attribute
or a filter.

**Test.** `RequestValuesTest.requestsKeepTheValuesThatTheyWereBuiltWith`.

**Cost.** One copy of each list.
