package dev.furrow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SeatsTest {
  private static final List<String> MEMBERS = List.of("n1", "n2", "n3");

  @Test
  void aMemberThatOnlyLacksAMajorityIsNotNamed() {
    assertThat(Seats.problem(MEMBERS, "n1"::equals, _ -> false))
        .isEqualTo("n2, n3 can't vote, of the registry's 3 members; it has no majority");
  }

  @Test
  void oneThatAnswersFromBehindItsGateIs() {
    assertThat(Seats.problem(MEMBERS, name -> !name.equals("n3"), "n1"::equals))
        .startsWith("n2, n3 can't vote");
  }
}
