# The SDK could not sign if its host had loaded the Corretto provider first

**Found by** a model's review.

**Cause.** The provider reads `registerEdKeyFactory` once, as it loads, and without it has no Ed25519 key factory.

**Fix.** The JDK's key factory is then used. Signing and checking stay with the provider, so the rule of validity is the same.

**Test.** `PreloadedProviderTest`. **Cost.** In such a program the provider converts the key for each signature.
