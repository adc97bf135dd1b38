package meridian.testkit.load.message;

import static java.util.stream.Collectors.joining;

import java.util.List;

/// The customers' names and remittance texts, escaped for XML.
record Wording(List<String> names, List<String> texts) {
    static final Wording PLAIN = new Wording(
            List.of(
                    "Bäckerei Sonnenhügel GmbH &amp; Co. KG",
                    "Harbour Lane Dental Practice Ltd",
                    "Société des Cafés Réunis",
                    "Spółdzielnia Mleczarska Łąka",
                    "Φούρνος της Γειτονιάς",
                    "Northern Tenants Association",
                    "Cooperativa Olivarera del Señorío",
                    "Книжарница Слънчев бряг",
                    "青空貿易株式会社",
                    "Fjällstugan Vandrarhem AB",
                    "City Water and Sewage Works"),
            List.of(
                    "Invoice 2027-000123 of 5 January, customer 48151, less 2% for prompt payment",
                    "Miete und Nebenkosten für Februar, Wohnung 3 über der Straße",
                    "Remboursement dîner d'été, 42 € chacun",
                    "Order 7731 &amp; 7732 &lt;second delivery&gt;",
                    "Για το ενοίκιο του μήνα",
                    "Happy birthday 🎂",
                    "Salary"));

    static final Wording IN_ASCII = new Wording(inAscii(PLAIN.names), inAscii(PLAIN.texts));

    String debtor(int choice) {
        return names.get(choice % names.size());
    }

    String creditor(int choice) {
        return debtor(choice / names.size());
    }

    String text(int choice) {
        return texts.get(choice % texts.size());
    }

    /// Whether a message has the creditor's name, however a gateway has spelt it.
    static boolean hasCreditor(String xml, int choice) {
        return xml.contains(PLAIN.creditor(choice)) || xml.contains(IN_ASCII.creditor(choice));
    }

    private static List<String> inAscii(List<String> texts) {
        return texts.stream()
                .map(text -> text.codePoints()
                        .mapToObj(c -> c < 0x80 ? Character.toString(c) : "&#" + c + ";")
                        .collect(joining()))
                .toList();
    }
}
