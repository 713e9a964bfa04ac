package dev.furrow.faults.check;

import dev.furrow.faults.history.Fact;
import java.util.ArrayList;
import java.util.List;

/**
 * The alias after some moves, by the rules of docs/guides/promotion.md.
 *
 * @param spells one for each move, oldest first, but for those of a version that has since been
 *     promoted again or rolled back from
 */
record Holders(List<Spell> spells) {
  static final Holders NONE = new Holders(List.of());

  record Spell(int version, boolean jumpedOver) {}

  int holder() {
    return spells.isEmpty() ? 0 : spells.getLast().version();
  }

  Holders after(Fact.Move move) {
    if (!move.rollback() && move.version() == holder()) {
      return this; // Promoting the holder changes nothing.
    }
    int forgotten = move.rollback() ? holder() : move.version();
    int jumpsFrom = move.rollback() ? versions().lastIndexOf(move.version()) + 1 : spells.size();
    List<Spell> next = new ArrayList<>();
    for (int i = 0; i < spells.size(); i++) {
      Spell spell = spells.get(i);
      if (spell.version() != forgotten) {
        next.add(new Spell(spell.version(), spell.jumpedOver() || i >= jumpsFrom));
      }
    }
    next.add(new Spell(move.version(), false));
    return new Holders(next);
  }

  /** Where a rollback must go; 0 stands for a refusal. */
  int target(Fact.Move rollback) {
    int asked = rollback.asked();
    if (asked != 0) {
      return asked != holder() && versions().contains(asked) ? asked : 0;
    }
    return spells.reversed().stream()
        .filter(spell -> !spell.jumpedOver() && spell.version() != holder())
        .mapToInt(Spell::version)
        .findFirst()
        .orElse(0);
  }

  private List<Integer> versions() {
    return spells.stream().map(Spell::version).toList();
  }
}
