package io.tidemark.text;

import com.google.protobuf.ByteString;
import com.ibm.icu.text.Normalizer2;
import java.util.List;
import java.util.stream.Stream;

/** Completes a prefix that ends in half-width kana, whose voicing mark is a separate character that may follow. */
public final class KanaVoicing {
    private KanaVoicing() {}

    /** Returns the tokens that a voicing mark after the non-empty {@code query} would make of its {@code lastWord}. */
    public static List<ByteString> listVoicedForms(String query, ByteString lastWord) {
        char lastCharacter = query.charAt(query.length() - 1);
        if (lastCharacter < 'ｦ' || lastCharacter > 'ﾝ') {
            return List.of();
        }
        return Stream.of("\u3099", "\u309A")
                .map(mark -> Normalizer2.getNFCInstance().normalize(lastWord.toStringUtf8() + mark))
                .map(ByteString::copyFromUtf8)
                .filter(voiced -> voiced.size() == lastWord.size())
                .toList();
    }
}
