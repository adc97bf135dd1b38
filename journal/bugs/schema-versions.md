# A paid pacs.008 was rejected in another version of the schema

**Found by** a model-run test of the clients.

**How it showed.** A resend with `AnyBIC` for `BICOrBEI` got `RJCT AM05`, although the manual says that the version is no content.

**Cause.** The content hashes the elements' names, and only `BIC` had been given its later name.

**Fix.** We compared the element paths of the schemas from version 2 to 14. Where an element was renamed, the content is also worked out with
each era's names, and any of them may match the seal, in `verify-message` too. Where one was reshaped, the seal's tag holds the version. Other
content in the same version is then a duplicate as before, and in another version it is `PDNG`.

**Test.** `SchemaVersionsTest`.

**Cost.** Up to four more hashes for a transaction with a renamed element. The `verify-message` of 2.0.0 does not know the new tag. Seals of
2.0.0 hold no version, so a true duplicate with a reshaped element and the same amount is `PDNG` there, and a true resend of one needs an archive.

**Not chosen.** Hashing one set of names would turn every resend of what 2.0.0 paid with the other names into a duplicate.
