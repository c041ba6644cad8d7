package io.tidemark.testsupport;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. It wraps only the test method, so a failed setup is never expected. */
final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        runTest(invocation::proceed, method.getExecutable().getAnnotation(ExpectedFailure.class));
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    static void runTest(Executable test, ExpectedFailure expected) throws Throwable {
        try {
            test.execute();
        } catch (Throwable failure) {
            // Awaitility and futures wrap the assertion.
            for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
                if (cause instanceof AssertionError
                        && String.valueOf(cause.getMessage()).contains(expected.message())) {
                    throw new TestAbortedException("Known bug " + expected.bug() + ": " + expected.message(), failure);
                }
            }
            throw failure;
        }
        if (!expected.intermittent()) {
            throw new AssertionError("The test of bug " + expected.bug()
                    + " passes: remove @ExpectedFailure and the bug's line in docs/known-issues.md");
        }
        System.out.println("The test of intermittent bug " + expected.bug() + " passed in this run");
    }
}
