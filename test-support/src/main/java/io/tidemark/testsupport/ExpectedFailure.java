package io.tidemark.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of an open bug. The test runs, and is reported as skipped if it fails on the bug's assertion. Any other
 * failure fails the build, and so does a pass.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
    /** The bug's name in {@code journal/bugs.md}. */
    String bug();

    /** A part of the message of the assertion that the bug violates. */
    String message();

    /** Whether the bug shows only in some runs, so that a pass proves nothing. */
    boolean intermittent() default false;
}
