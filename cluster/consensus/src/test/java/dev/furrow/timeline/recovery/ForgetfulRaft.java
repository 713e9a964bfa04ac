package dev.furrow.timeline.recovery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A small, seeded Raft behind the real {@link RecoveryGate}. Messages are lost, late and repeated,
 * any member restarts, and a minority comes back on older copies of their disks.
 */
final class ForgetfulRaft {
  /** A way to weaken the gate, to show that each of its rules is needed. */
  enum Flaw {
    NONE,
    OPENS_ON_FIRST_ANSWER,
    FOLLOWS_ANY_LEADER,
    VOTES_IN_ANY_TERM,
    VOTES_FOR_ANY_LOG
  }

  private record Entry(long term, int value) {}

  private record Disk(long term, int votedFor, List<Entry> log) {
    LogPosition last() {
      return log.isEmpty() ? LogPosition.START : new LogPosition(log.getLast().term(), log.size());
    }
  }

  private final Random random;
  private final Flaw flaw;
  private final List<Voter> voters;
  private final List<Running> members = new ArrayList<>();
  private final List<List<Disk>> backups = new ArrayList<>();
  private final List<Runnable> network = new ArrayList<>();
  private final Map<Long, Running> leaders = new HashMap<>();
  private List<Entry> committed = List.of();
  private long committedInTerm;
  private int values;

  ForgetfulRaft(long seed, int size, Flaw flaw) {
    this.random = new Random(seed);
    this.flaw = flaw;
    voters = IntStream.range(0, size).mapToObj(i -> new Voter("n" + i, 1)).toList();
    for (int id = 0; id < size; id++) {
      backups.add(new ArrayList<>());
      members.add(new Running(id, new Disk(0, -1, List.of())));
      members.getLast().gate.trustDisk();
    }
  }

  /** Throws IllegalStateException if safety breaks, and returns how many entries were committed. */
  int run(int steps) {
    for (int step = 0; step < steps; step++) {
      int id = random.nextInt(members.size());
      Running member = members.get(id);
      int dice = random.nextInt(100);
      if (dice < 3) {
        List<Disk> copies = backups.get(id);
        boolean forgets = id < members.size() / 2;
        Disk disk = forgets ? copies.get(recent(copies.size())) : member.disk;
        members.set(id, new Running(id, disk));
      } else if (dice < 10) {
        member.stand();
      } else if (dice < 30) {
        member.inquire();
        member.append();
      } else if (!network.isEmpty()) {
        int index = recent(network.size());
        (dice < 35 ? network.get(index) : network.remove(index)).run();
      }
    }
    return committed.size();
  }

  private int recent(int size) {
    return size - 1 - random.nextInt(Math.min(size, random.nextInt(8) == 0 ? size : 6));
  }

  private static void require(boolean safe, String violation) {
    if (!safe) {
      throw new IllegalStateException(violation);
    }
  }

  private static boolean startsWith(List<Entry> log, List<Entry> prefix) {
    return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
  }

  /** One run of a member. Replies go to the process that asked, so a restart loses them. */
  private final class Running {
    private final int id;
    private final RecoveryGate gate;
    private Disk disk;
    private long leads = -1;

    Running(int id, Disk disk) {
      this.id = id;
      save(disk);
      gate = new RecoveryGate(voters.get(id), standing());
    }

    private void save(Disk next) {
      disk = next;
      backups.get(id).add(next);
    }

    private Standing standing() {
      return new Standing(disk.term(), disk.last(), voters);
    }

    private void call(int to, Function<Running, Runnable> handler) {
      network.add(
          () -> {
            Runnable reply = handler.apply(members.get(to));
            network.add(
                () -> {
                  if (members.get(id).equals(this)) {
                    reply.run();
                  }
                });
          });
    }

    private IntStream others() {
      return IntStream.range(0, members.size()).filter(other -> other != id);
    }

    void inquire() {
      for (Voter voter : gate.isOpen() ? List.<Voter>of() : gate.awaited()) {
        call(
            voters.indexOf(voter),
            peer -> {
              Standing answer = peer.standing();
              return () -> {
                gate.hear(Map.of(voter, answer));
                if (flaw == Flaw.OPENS_ON_FIRST_ANSWER) {
                  gate.trustDisk();
                }
              };
            });
      }
    }

    private boolean gateAdmitsVote(long term, LogPosition last) {
      return gate.admitsVote(
          flaw == Flaw.VOTES_IN_ANY_TERM ? Long.MAX_VALUE : term,
          flaw == Flaw.VOTES_FOR_ANY_LOG ? new LogPosition(Long.MAX_VALUE, 0) : last);
    }

    void stand() {
      save(new Disk(disk.term() + 1, id, disk.log()));
      Disk candidate = disk;
      if (!gateAdmitsVote(candidate.term(), candidate.last())) {
        return;
      }
      Set<Integer> votes = new HashSet<>(Set.of(id));
      others()
          .forEach(
              to ->
                  call(
                      to,
                      peer -> {
                        boolean granted = peer.vote(id, candidate);
                        return () -> {
                          if (granted && votes.add(to) && isMajority(votes)) {
                            lead(candidate.term());
                          }
                        };
                      }));
    }

    private boolean isMajority(Set<Integer> ids) {
      return ids.size() > members.size() / 2;
    }

    private boolean vote(int candidateId, Disk candidate) {
      if (!gateAdmitsVote(candidate.term(), candidate.last()) || candidate.term() < disk.term()) {
        return false;
      }
      int votedFor = candidate.term() == disk.term() ? disk.votedFor() : -1;
      boolean grants =
          (votedFor < 0 || votedFor == candidateId) && !candidate.last().isBefore(disk.last());
      save(new Disk(candidate.term(), grants ? candidateId : votedFor, disk.log()));
      return grants;
    }

    private void lead(long term) {
      if (disk.term() == term) {
        require(leaders.computeIfAbsent(term, _ -> this).equals(this), "two leaders in one term");
        require(
            term < committedInTerm || startsWith(disk.log(), committed),
            "a leader lacks a committed entry");
        leads = term;
      }
    }

    void append() {
      if (leads != disk.term()) {
        return;
      }
      List<Entry> log = new ArrayList<>(disk.log());
      log.add(new Entry(leads, values++));
      save(new Disk(leads, disk.votedFor(), log));
      Disk sent = disk;
      Set<Integer> holders = new HashSet<>(Set.of(id));
      others()
          .forEach(
              to ->
                  call(
                      to,
                      peer -> {
                        boolean stored = peer.follow(sent);
                        return () -> {
                          if (stored && holders.add(to) && isMajority(holders)) {
                            commit(sent);
                          }
                        };
                      }));
    }

    private boolean follow(Disk leader) {
      long claimed = flaw == Flaw.FOLLOWS_ANY_LEADER ? Long.MAX_VALUE : leader.term();
      if (!gate.admitsLeader(claimed) || leader.term() < disk.term()) {
        return false;
      }
      int votedFor = leader.term() == disk.term() ? disk.votedFor() : -1;
      boolean hasIt = startsWith(disk.log(), leader.log());
      save(new Disk(leader.term(), votedFor, hasIt ? disk.log() : leader.log()));
      return true;
    }

    private void commit(Disk leader) {
      if (!startsWith(committed, leader.log())) {
        require(startsWith(leader.log(), committed), "a committed entry was replaced");
        committed = leader.log();
        committedInTerm = leader.term();
      }
    }
  }
}
