package dev.furrow.faults.check;

import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What a mirror gives an entity of each row must follow that row's changes in the database. */
final class MirrorCheck {
  private static final int MOST_IDS = 1000;

  private MirrorCheck() {}

  static void run(History history, Findings findings) {
    List<Op<?>> accounts = new ArrayList<>();
    for (Op<Fact.MirrorChange> op : history.all(Fact.MirrorChange.class)) {
      Fact.MirrorChange change = op.fact();
      accounts.add(
          op.with(new Fact.AccountChange(account(change.entity(), change.id()), change.amount())));
    }
    Map<List<Long>, Fact.MirrorRead> firstAnswers = new HashMap<>();
    for (Op<Fact.MirrorRead> op : history.succeeded(Fact.MirrorRead.class)) {
      Fact.MirrorRead read = op.fact();
      for (int id = 1; id <= read.amounts().size(); id++) {
        long sum = read.amounts().get(id - 1);
        accounts.add(
            op.with(
                new Fact.AccountRead(
                    account(read.entity(), id),
                    read.fresh(),
                    read.instant(),
                    sum == 0 ? null : sum,
                    read.degraded())));
      }
      var first = firstAnswers.putIfAbsent(List.of((long) read.entity(), read.instant()), read);
      if (first != null && !Objects.equals(first.newest(), read.newest())) {
        findings.add(Promise.CHANGE_FEEDS, op, read + " had the newest amount " + first.newest());
      }
    }
    DeletionCheck.run(new History(accounts), Promise.CHANGE_FEEDS, findings);
  }

  /** Each pair is judged as an account of a view's topic is. Row 5 of entity 3 is account 3005. */
  private static int account(int entity, int id) {
    return entity * MOST_IDS + id;
  }
}
