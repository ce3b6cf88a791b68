package org.lorvik.formats.input.filter;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalizedLiteralTest {
  @ParameterizedTest
  @CsvSource({
    "CC-MAIN-2024-22, CC-MAIN-2023-50, false",
    "CC-MAIN-2024-22, unknown, false",
    "2026-Q2, 2025-Q4, false",
    "batch-2026-01-15, batch-2025-12-31, false",
    "m, 2026-Dez-20, false",
    "2026-Okt-01, 2026-Dez-20, true",
    "2026-Okt-10, 2026-Okt-9, true",
    "10 Mai 2026, 15 Mai 2025, true",
    "2026-Okt-01 01:00 AM, 2026-Okt-01 12:30 AM, true"
  })
  void needsMonthNamesOnlyIfTheTextOrderMayBeWrong(String literal, String value, boolean expected) {
    assertThat(new LocalizedDate.Literal(literal).mayContradict(value)).isEqualTo(expected);
  }
}
