package io.tidemark.clustertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.Analyzer;
import io.tidemark.client.CollectionSettings;
import io.tidemark.client.Document;
import io.tidemark.client.Filter;
import io.tidemark.client.Highlight;
import io.tidemark.client.HighlightOptions;
import io.tidemark.client.Hit;
import io.tidemark.client.MatchMode;
import io.tidemark.client.SearchMode;
import io.tidemark.client.SearchRequest;
import io.tidemark.client.SearchResponse;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.WriteRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What a user's query finds under each analyzer, on real processes. A document's id is its index. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TextMatchingTest {
    private LocalCluster cluster;
    private TidemarkClient client;
    private int collectionCount;
    private String collection = "";
    private long commitTs;

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        cluster = LocalCluster.start(new LocalCluster.Options(directory, 0, 2, 1, 3, Map.of()));
        client = TestClients.createRetryingClient(cluster.getBrokers());
    }

    @AfterAll
    void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            zolta lodz        | [Żółta] [łódź]
            Soren             | Hej [Søren]
            Mueller           | Frau [Müller]
            Müller            | Frau [Mueller]
            dang nhap         | Không [đăng] [nhập] được
            đăng nhập         | Khong [dang] [nhap] duoc
            BAĞLANTI          | [Bağlantı] hatası
            ΛΟΓΑΡΙΑΣΜΟΣ       | Ο [λογαριασμός] μου
            счет              | Мой [счёт]
            שלום              | [שָׁלוֹם]
            الغاء طلب 12345   | [إلغاء] [الطلب] [١٢٣٤٥]
            ميخواهم           | [می\u200Cخواهم]
            kettlo            | My [Kettlo]™ leaks
            SIM卡             | 我的[SIM][卡]坏了
            ぱすわーど         | [パスワード]を忘れた
            환불 책            | [책]을 [환불]해 주세요
            cant              | I [can’t] sign in
            can't             | I [cant] sign in
            wifi              | [Wi-Fi]/Bluetooth drops
            wi-fi             | No [WiFi]
            2025550143        | Call [+1 (202) 555-0143] 24 hours a day
            (202) 555-0143    | Call [2025550143]
            1299              | Charged $[1,299].00
            ab12cd            | Part [AB-12-CD]
            0470123456        | Bel [0470.12.34.56]
            чавоб             | [Ҷавоб]
            فاتورة            | [وفاتورة]
            חשבונית           | [בחשבונית]
            החשבונית          | [חשבונית]
            संबंध              | [सम्बन्ध]
            അവൻ              | [അവന്\u200D]
            배송을 SIM에서      | [SIM]이 [배송]이
            brewo             | [Brewo]Ⓡ
            C#                | [C♯]
            policy            | refund\u200B[policy]
            refundpolicy      | [refund\u200Bpolicy]
            0312345678        | 電話は[03ー1234ー5678]です
            NL91ABNA0417164300 | Pay to [NL91 ABNA 0417 1643 00] now
            NL91 ABNA 0417 1643 00 | Pay to [NL91ABNA0417164300] now
            kettlo            | My [Kettlo]ᵀᴹ leaks
            Djokovic          | Novak [Đoković]
            Đoković           | Novak [Djokovic]
            (202) 555-0143    | Call [+12025550143]
            +12025550146      | Call ([202) 555-0146]
            1-202-555-0143    | Call [2025550143]
            020 7946 0958     | Call [+442079460958]
            +44 (0)20 7946 0958 | Call [02079460958]
            004930901820      | Ruf [030 901820] an
            89161234567       | Тел. [+7 916 123-45-67]
            2.10.3            | Crash since [v2.10.3]
            V2.10.3           | Crash since [2.10.3]
            python 3.11       | Needs [Python3.11]
            1.4.2             | Try [1.4].[2rc1]
            16 GB             | Laptop with [16GB] memory
            16GB              | Laptop with [16 GB] memory
            2.5kg             | Weighs [2].[5 kg]
            30 minutes        | Took [30minutes]
            4711              | Invoice [0004711] overdue
            004711            | Invoice [4711] overdue
            INV4711           | Invoice [INV0004711] overdue
            🍋                | Reacted with[🍋]today
            👍                | Thanks [👍🏽]
            ❤                 | Love it [❤️]
            """)
    void matchesAndHighlightsAnotherSpelling(String query, String markedText) {
        writeCollection(CollectionSettings.DEFAULT, markedText.replaceAll("[\\[\\]]", ""), "Unrelated");

        List<Hit> hits =
                searchHits(createRequest(query).withMatch(MatchMode.ALL).withHighlight(new HighlightOptions(1, 100)));

        assertThat(hits)
                .flatMap(Hit::highlights)
                .map(TextMatchingTest::markMatches)
                .containsExactly(markedText);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2.10.1             | Uses 2.1.10              | Uses kettle-2.10.1.jar
            192.0.2.11         | From 192.0.11.2          | From http://192.0.2.11:80
            a.team@example.com | Mail a-team@example.com  | Mail a.team@example.com
            ada+shop@example.com | From shop@example.com ada | From ada+shop@example.com today
            ada+shop@example.com | From ada.shop@example.com | From ada+shop@example.com today
            2.10.3             | Since v2.3.10            | Crash since v2.10.3
            16 GB              | 16 cores, 8 GB           | 8 cores, 16GB
            0004711            | Invoice 4711             | Invoice 0004711
            fe80::1            | From 1::fe80             | From fe80::1
            C#                 | A C++ or C client        | The C# client
            .NET               | The net amount           | The .NET client
            bán                | bạn ban bàn              | bán ban bàn
            """)
    void ranksTheExactTextAboveALookAlike(String query, String lookAlike, String exact) {
        writeCollection(CollectionSettings.DEFAULT, lookAlike, exact);

        assertThat(searchHits(createRequest(query)).getFirst().id()).isEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "my cafe wi-fi drops" | My café Wi-Fi drops | My café drops Wi-Fi
            "SIM卡"               | 我的SIM卡坏了        | 卡和SIM
            router -wifi          | Wired router        | Wi-Fi router
            client -C++           | C client            | C++ client
            שלום                  | שלום                | כלום
            회의                   | 회의                 | 회사
            15                    | 15 kg               | 1.5 kg
            10.11.12.134          | 10.11.12.134        | 10.111.21.34
            काम                   | काम                 | कम
            1.5                   | 1.5                 | 1.05
            16GB                  | 16 GB               | 16 cores, 8 GB
            🇩🇪                    | 🇫🇷🇩🇪                | 🇮🇩🇪🇸
            DJI                   | DJI                 | đi
            ｶｷ                    | カキ                 | カギ
            """)
    void excludesTextThatOnlyResemblesTheQuery(String query, String matching, String other) {
        writeCollection(CollectionSettings.DEFAULT, matching, other);

        assertThat(searchHits(createRequest(query)
                        .withMatch(MatchMode.ALL)
                        .withPhrases(true)
                        .withExclusions(true)))
                .map(Hit::id)
                .containsExactly("0");
    }

    @ParameterizedTest
    @EnumSource(Analyzer.class)
    void matchesEveryPrefixOfAText(Analyzer analyzer) {
        String text = "cancellations possibility running can’t Wi-Fi 2.10.1 手机壳";
        writeCollection(CollectionSettings.DEFAULT.withAnalyzer(analyzer), text, "run");

        for (int length = 1; length <= text.length(); length++) {
            assertThat(searchHits(createRequest(text.substring(0, length))
                            .withMatch(MatchMode.ALL)
                            .withPrefix(true)))
                    .as(text.substring(0, length))
                    .map(Hit::id)
                    .containsExactly("0");
        }
        assertThat(searchHits(createRequest("runn").withPrefix(true)))
                .map(Hit::id)
                .containsExactly("0");
    }

    @Test
    void matchesHalfWidthKanaBeforeItsVoicingMark() {
        String text = "ﾊﾟｽﾜｰﾄﾞｶﾞｲﾄﾞ";
        writeCollection(CollectionSettings.DEFAULT, "パスワードガイド", "ログイン");

        for (int length = 1; length <= text.length(); length++) {
            assertThat(searchHits(createRequest(text.substring(0, length))
                            .withPrefix(true)
                            .withMatch(MatchMode.ALL)))
                    .as("%d characters", length)
                    .map(Hit::id)
                    .containsExactly("0");
        }
    }

    @ParameterizedTest
    @CsvSource({"ENGLISH", "MULTILINGUAL_ENGLISH"})
    void indexesSearchesAndHighlightsWorstCaseTexts(Analyzer analyzer) {
        String marks = "a" + "\u0301".repeat(262_144) + "\u0316".repeat(262_143);
        writeCollection(CollectionSettings.DEFAULT.withAnalyzer(analyzer), marks, "y".repeat(1_000_000) + "ing");

        assertThat(searchHits(
                        createRequest("a" + "\u0301\u0316".repeat(10_000)).withHighlight(new HighlightOptions(1, 100))))
                .map(Hit::id)
                .containsExactly("0");
    }

    @Test
    void anOmittedAnalyzerIsMultilingualOrTheExistingOne() {
        writeCollection(CollectionSettings.DEFAULT, "text");
        assertThat(client.getCollection(collection).analyzer()).isEqualTo(Analyzer.MULTILINGUAL);
        CollectionSettings standard = CollectionSettings.DEFAULT.withAnalyzer(Analyzer.STANDARD);
        assertThatThrownBy(() -> client.createCollection(collection, standard))
                .hasMessageContaining("analyzer=multilingual");

        writeCollection(standard, "text");
        client.createCollection(collection);
        assertThat(client.getCollection(collection).analyzer()).isEqualTo(Analyzer.STANDARD);
    }

    /** Commas separate the documents. The hits are ids in ascending order. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ENGLISH              | settings,need,need,see,see | seetings   | false | set     | 0
            MULTILINGUAL_ENGLISH | settings,need,need,see,see | seetings   | false | set     | 0
            MULTILINGUAL_ENGLISH | need,meet                  | meetinsg   | false |         |
            MULTILINGUAL_ENGLISH | meetings,meet,need         | meetinsg   | false | meet    | 0 1
            MULTILINGUAL_ENGLISH | connections                | conectionz | false | connect | 0
            MULTILINGUAL_ENGLISH | orders,word,word           | ordes      | false | order   | 0
            MULTILINGUAL_ENGLISH | refund                     | refuned    | true  | refund  | 0
            ENGLISH              | card                       | cars       | true  | card    | 0
            MULTILINGUAL_ENGLISH | running,run                | runn       | true  |         | 0
            ENGLISH              | cancellation,cancel        | cancellat  | true  |         | 0
            MULTILINGUAL_ENGLISH | run                        | runn       | true  | run     | 0
            """)
    void typosCompareWholeWordsAlthoughTheIndexHasStems(
            Analyzer analyzer, String texts, String query, boolean isPrefix, String correction, String ids) {
        writeCollection(CollectionSettings.DEFAULT.withAnalyzer(analyzer), texts.split(",", -1));

        SearchResponse response =
                client.search(collection, createRequest(query).withTypos(true).withPrefix(isPrefix));

        assertThat(response.corrections()).isEqualTo(correction == null ? Map.of() : Map.of(query, correction));
        assertThat(response.hits().stream().map(Hit::id).sorted().collect(Collectors.joining(" ")))
                .isEqualTo(Objects.toString(ids, ""));
    }

    @Test
    void typosConfirmAStemOnlyInTheSearchedFieldsOfDocumentsThatPassTheFilter() {
        collection = "confirmed-stems";
        client.createCollection(
                collection,
                CollectionSettings.DEFAULT
                        .withAnalyzer(Analyzer.ENGLISH)
                        .withTextFields(Map.of("subject", 1, "notes", 1)));
        commitTs = client.write(
                collection,
                WriteRequest.ofUpserts(List.of(
                        Document.ofTexts("a", Map.of("subject", "meet", "notes", "meetings"), Map.of("team", 1)),
                        Document.ofTexts("b", Map.of("subject", "meetings"), Map.of("team", 2)))));
        SearchRequest request = createRequest("meetinsg").withTypos(true).withFilter(new Filter.Equal("team", 1));

        assertThat(client.search(collection, request).corrections()).isEqualTo(Map.of("meetinsg", "meet"));
        assertThat(client.search(collection, request.withSearchFields(List.of("subject")))
                        .corrections())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"Müller, Mueller, Miller", "Søren, Soeren, Siren"})
    void typosKeepAWordOfALongQueryWhoseMinorVariantADocumentHas(String word, String variant, String neighbour) {
        String text = "refund for the broken kettle of ";
        writeCollection(CollectionSettings.DEFAULT, text + variant, text + neighbour, text + neighbour);

        assertThat(client.search(collection, createRequest(text + word).withTypos(true))
                        .corrections())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {
                "παραγγελία, παραγελία, παραγγελία",
                "przesyłka, przsyłka, przesylka",
                "платёж, плтёж, платеж",
                "doesnt, dosen't, doesnt"
            })
    void embeddingHasTheCorrectionInPlaceOfTheTypedWord(String word, String typo, String correction) {
        writeCollection(CollectionSettings.DEFAULT, "😀 счёт " + word + " now");

        List<Hit> expected =
                searchHits(createRequest("😀 счёт " + correction + ", now").withMode(SearchMode.HYBRID));
        List<Hit> hits = searchHits(createRequest("😀 счёт " + typo + ", now")
                .withMode(SearchMode.HYBRID)
                .withTypos(true));

        assertThat(hits.getFirst().vector())
                .isNotNull()
                .isEqualTo(expected.getFirst().vector());
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {"O'Brien, obrian", "driver’s, chauffeur"})
    void synonymMayHaveAnApostrophe(String word, String synonym) {
        writeCollection(CollectionSettings.DEFAULT, word + " Street", synonym);

        for (String query : List.of(word, synonym)) {
            assertThat(searchHits(createRequest(query)
                            .withMatch(MatchMode.ALL)
                            .withSynonyms(List.of(List.of(word, synonym)))))
                    .map(Hit::id)
                    .containsExactlyInAnyOrder("0", "1");
        }
    }

    @Test
    void highlightsPreferTheRareTermInEveryMode() {
        writeCollection(
                CollectionSettings.DEFAULT,
                "The parcel came late and wet. ".repeat(3) + "My kettle leaks.",
                "the lid",
                "the cable",
                "the box");

        for (SearchMode mode : SearchMode.values()) {
            assertThat(searchHits(
                            createRequest("the kettle").withMode(mode).withHighlight(new HighlightOptions(1, 20))))
                    .filteredOn(hit -> hit.id().equals("0"))
                    .singleElement()
                    .satisfies(hit ->
                            assertThat(markMatches(hit.highlights().getFirst())).contains("[kettle]"));
        }
    }

    private void writeCollection(CollectionSettings settings, String... texts) {
        collection = "texts-" + collectionCount++;
        client.createCollection(collection, settings);
        List<Document> documents = IntStream.range(0, texts.length)
                .mapToObj(index -> new Document(String.valueOf(index), texts[index]))
                .toList();
        commitTs = client.write(collection, WriteRequest.ofUpserts(documents).withTimeoutMs(30_000));
    }

    private SearchRequest createRequest(String query) {
        return SearchRequest.of(query)
                .withMode(SearchMode.KEYWORD)
                .withMinTs(commitTs)
                .withTimeoutMs(30_000);
    }

    private List<Hit> searchHits(SearchRequest request) {
        return client.search(collection, request).hits();
    }

    private static String markMatches(Highlight snippet) {
        StringBuilder marked = new StringBuilder(snippet.text());
        for (Highlight.Match match : snippet.matches().reversed()) {
            marked.insert(snippet.getCharIndex(match.end()), ']').insert(snippet.getCharIndex(match.start()), '[');
        }
        return marked.toString();
    }
}
