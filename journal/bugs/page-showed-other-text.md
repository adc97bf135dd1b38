# The bank's page showed other text than was sent

**How it showed.** In Chromium, the `EndToEndId` `INV`, U+202E, `321-cba` read as `INV abc-123`, so another bank could make one invoice look like another. Several spaces showed as one. The search refused an amount such as `1,234.50` that was copied from the page. A token with an invisible character was reported as a gateway that does not answer.

**Fix.** The page spells out the characters that set the direction of text, and keeps spaces. Arabic and Hebrew letters show as before. The search takes commas before a decimal point, and the form checks the token's characters.

**Test.** `BankPageTest`.
