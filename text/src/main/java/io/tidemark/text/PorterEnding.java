package io.tidemark.text;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A change that stemming can make: a word that ends in {@code ofWord} gets a stem that has {@code ofStem} in its place. */
public record PorterEnding(String ofWord, String ofStem) {
    private static final String DOUBLED_CONSONANTS = "bcdfghjkmnpqrtvwxy"
            .chars()
            .mapToObj(letter -> "%1$c%1$ced>%1$c %1$c%1$cing>%1$c".formatted(letter))
            .collect(Collectors.joining(" "));

    /** The steps of Porter's algorithm without their conditions. Each applies at most one of its rules. */
    private static final List<String> STEPS = List.of(
            "sses>ss ies>i s>",
            "eed>ee ed> ing> ed>e ing>e " + DOUBLED_CONSONANTS,
            "y>i",
            "ational>ate tional>tion enci>ence anci>ance izer>ize bli>ble alli>al entli>ent eli>e ousli>ous ization>ize"
                    + " ation>ate ator>ate alism>al iveness>ive fulness>ful ousness>ous aliti>al iviti>ive biliti>ble logi>log",
            "icate>ic ative> alize>al iciti>ic ical>ic ful> ness>",
            "al> ance> ence> er> ic> able> ible> ant> ement> ment> ent> ion> ou> ism> ate> iti> ous> ive> ize>",
            "e>",
            "ll>l");

    /** Has an element for the change of every word, including none. Whether one applies to a word depends on its other letters. */
    public static final List<PorterEnding> ALL = combineSteps();

    private static List<PorterEnding> combineSteps() {
        Set<PorterEnding> endings = new LinkedHashSet<>(List.of(new PorterEnding("", "")));
        for (String step : STEPS.reversed()) {
            List<PorterEnding> laterEndings = new ArrayList<>(endings);
            for (String rule : step.split(" ", -1)) {
                String input = rule.substring(0, rule.indexOf('>'));
                String output = rule.substring(input.length() + 1);
                for (PorterEnding later : laterEndings) {
                    int keptLength = later.ofWord.length() - output.length();
                    if (later.ofWord.endsWith(output)) {
                        endings.add(new PorterEnding(later.ofWord.substring(0, keptLength) + input, later.ofStem));
                    } else if (output.endsWith(later.ofWord)) {
                        endings.add(new PorterEnding(input, output.substring(0, -keptLength) + later.ofStem));
                    }
                }
            }
        }
        return List.copyOf(endings);
    }
}
