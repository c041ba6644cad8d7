package io.tidemark.testsupport;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class ExpectedFailureExtensionTest {
    interface MarkedTests {
        @ExpectedFailure(bug = "example", message = "lost rows")
        void failsAlways();

        @ExpectedFailure(bug = "example", message = "lost rows", intermittent = true)
        void failsIntermittently();
    }

    @Test
    void abortsOnTheBugsAssertion() {
        AssertionError assertion = new AssertionError("3 lost rows");
        assertThatThrownBy(() -> runFailingTest(assertion)).isInstanceOf(TestAbortedException.class);
        assertThatThrownBy(() -> runFailingTest(new IllegalStateException(assertion)))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void rethrowsAnyOtherFailure() {
        AssertionError otherAssertion = new AssertionError("no leader");
        assertThatThrownBy(() -> runFailingTest(otherAssertion)).isSameAs(otherAssertion);
        IllegalStateException exception = new IllegalStateException("lost rows");
        assertThatThrownBy(() -> runFailingTest(exception)).isSameAs(exception);
    }

    @Test
    void failsOnAPassUnlessTheBugIsIntermittent() {
        assertThatThrownBy(() -> runTest("failsAlways", () -> {})).hasMessageContaining("remove @ExpectedFailure");
        assertThatCode(() -> runTest("failsIntermittently", () -> {})).doesNotThrowAnyException();
    }

    private static void runFailingTest(Throwable failure) throws Throwable {
        runTest("failsAlways", () -> {
            throw failure;
        });
    }

    private static void runTest(String methodName, Executable test) throws Throwable {
        ExpectedFailureExtension.runTest(
                test, MarkedTests.class.getMethod(methodName).getAnnotation(ExpectedFailure.class));
    }
}
