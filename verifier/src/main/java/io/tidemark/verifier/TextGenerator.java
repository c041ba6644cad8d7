package io.tidemark.verifier;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Document texts with skewed word frequencies, shared prefixes and stems, and some words that need normalization. */
final class TextGenerator {
    private static final int WORD_COUNT = 800;
    private static final List<String> ROOTS =
            List.of("connect", "refund", "relat", "hop", "general", "operat", "condition", "fail", "pon", "agre");
    private static final List<String> SUFFIXES =
            List.of("", "s", "ed", "ing", "e", "y", "ies", "ion", "ional", "ization", "ness", "ement", "ively");
    private static final List<String> SPECIAL_WORDS = List.of("""
            Café cafe Straße ＡＢＣ can’t cant it's 😀 手机壳 SIM卡 卡 パスワード e\u0301tude ﬁnal 𐐀𐐁 Wi-Fi wifi Müller Mueller \
            Łódź Bağlantı ёлка Ελλάς إلغاء الطلب طلب ١٢٣ 환불을 환불 น้ำ हिन्दी Kettlo™ m² C++ C# .NET 2.10.1 2.1.10 (202) \
            555-0143 2025550143 1,000 1000 192.0.2.7 fe80::1 환불에서 SIM을 وطلب החשבון בחשבון חשבון हिंदी \
            Đoković djokovic đi Kettloᵀᴹ 1ˢᵗ refund\u200Bfail 555—0143 555ー0143 ｶｷﾞ ｶｷ ﾊﾟｽ ﾊ \
            NL91\u00A0ABNA\u00A00417\u00A01643\u00A000 NL91ABNA0417164300 SW1A\u00A01AA \
            I'd ID l'une lune O'Brien obrien 手机，壳 パス・ワード สมัคร รับ ครับ ค \
            +12025550143 +442079460958 020\u00A07946\u00A00958 ada+shop@example.com v2.10.1 python3.11 16GB 16\u00A0GB \
            0004711 4711 INV004711 👍🏽 👍 🇩🇪 \
            billing.teams@example.com""".split(" "));
    private static final List<String> SEPARATORS = List.of(", ", ". ", "_", "\n", " - ", " \"");

    private TextGenerator() {}

    static List<String> generateTexts(SplittableRandom random, int textCount) {
        return Stream.generate(() -> generateText(random)).limit(textCount).toList();
    }

    /**
     * Returns texts of one length, with words that every text has and a few have twice. The reference between those words has several
     * rare terms, so a query with both gives the words a weight near 0.
     */
    static List<String> generateTemplateTexts(int textCount) {
        return IntStream.range(0, textCount)
                .mapToObj(index -> "ticket a%1$s-b%1$s-c%1$s order %2$s"
                        .formatted(index, index % 20 == 0 ? "ticket order" : "was refunded"))
                .toList();
    }

    private static String generateText(SplittableRandom random) {
        StringBuilder text = new StringBuilder();
        for (int count = (int) Math.pow(120, random.nextDouble()) - 1; count > 0; count--) {
            String word = random.nextInt(8) == 0
                    ? SPECIAL_WORDS.get(random.nextInt(SPECIAL_WORDS.size()))
                    : formatWord((int) Math.pow(WORD_COUNT, random.nextDouble()));
            text.append(random.nextInt(20) == 0 ? word.toUpperCase(Locale.ROOT) : word);
            if (count > 1) {
                text.append(random.nextInt(10) == 0 ? SEPARATORS.get(random.nextInt(SEPARATORS.size())) : " ");
            }
        }
        return text.toString();
    }

    private static String formatWord(int rank) {
        if (rank % 3 == 0) {
            return ROOTS.get(rank / 3 % ROOTS.size()) + SUFFIXES.get(rank / 3 % SUFFIXES.size());
        }
        return "w" + rank;
    }
}
