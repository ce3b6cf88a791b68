package org.lorvik.testkit;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** No module depends on the kit, so its rule is not in lorvik-testing. */
final class ArchitectureTest {
  @Test
  void usesOnlyTheDataPathOfTheEngine() {
    classes()
        .should()
        .onlyDependOnClassesThat()
        .resideOutsideOfPackages(
            "java.net..",
            "java.nio.file..",
            "org.lorvik.client..",
            "org.lorvik.engine.consensus..",
            "org.lorvik.engine.http..",
            "org.lorvik.engine.process..",
            "org.lorvik.engine.transport..")
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("org.lorvik.testkit"));
  }
}
