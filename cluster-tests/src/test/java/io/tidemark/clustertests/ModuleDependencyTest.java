package io.tidemark.clustertests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

class ModuleDependencyTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.tidemark");

    @Test
    void modulesHaveNoCycles() {
        slices().matching("io.tidemark.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.tidemark.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void rolesMeetOnlyThroughTheApi() {
        slices().matching("io.tidemark.(controller|log|indexer|reader|broker)..")
                .should()
                .notDependOnEachOther()
                .check(CLASSES);
    }

    @Test
    void indexAndQueryUseNoNetwork() {
        noClasses()
                .that()
                .resideInAnyPackage("io.tidemark.index..", "io.tidemark.text..", "io.tidemark.query..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.grpc..", "java.net..", "io.tidemark.node..")
                .check(CLASSES);
    }

    /** {@code bin/server.options} selects this code by its class name. */
    @Test
    void onlyKernelsOperateOnVectors() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.tidemark.benchmarks..")
                .and()
                .haveNameNotMatching(".*Kernels(\\$.*)?")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("jdk\\.incubator\\.vector\\.\\w*Vector")
                .check(CLASSES);
    }

    @Test
    void verifierSharesNoSearchCode() {
        noClasses()
                .that()
                .resideInAPackage("io.tidemark.verifier..")
                .should()
                .dependOnClassesThat(JavaClass.Predicates.resideInAnyPackage(
                                "io.tidemark.query..",
                                "io.tidemark.index..",
                                "io.tidemark.text..",
                                "io.tidemark.broker..",
                                "org.apache.lucene..")
                        // A character table, by which docs/scoring.md defines the multilingual analyzer.
                        .and(DescribedPredicate.not(JavaClass.Predicates.simpleName("ASCIIFoldingFilter"))))
                .check(CLASSES);
    }
}
