# Flushes and shared pools took the low priority of batch work

**Found by** an engineer (a model), in the nice values of nodes' threads during fault runs on two cores.

**How it showed.** `store-flush` ran at nice 10 or 19, and now and then so did a worker of the JDK's common pool, which continues every call that waits for the registry.

**Cause.** A Linux thread takes the nice value of whichever starts it, and can't lower it. Pools start threads when work comes, which may be from a thread that yields.

**Fix.** The flush and `read` pools, the common pool and the carriers of virtual threads start their threads with the node, and keep them. A spare that the JDK adds later can still inherit.

**Failed attempt.** Threads whose `start` handed itself to a starter thread. The JDK's pools do not call that method.

**Test.** `InheritedNicenessTest`, for all but the flush pool.

**Cost.** Up to 64 idle `read` threads. Flushes that yielded by accident now compete with scoring, as was meant.
