# Words in the code

The [glossary](../docs/glossary.md) has the words that users meet. These are the others, which only the code, its tests and this journal use. They are as of format 13.

## Tasks and rules

| Word | Meaning |
| --- | --- |
| **application** | A set of rules and a `main`, built on package `once`. |
| **request** | What a client sends. One that has the id and the contents of an earlier one is a **resend**, and gets the same answer. |
| **admission number** | A task's number among those that its cell has admitted. It stands in the id of a call that is made before the task has a position. |
| **wait** | The first thing that held up one of a task's calls, or its use of the stored state. The task's timeline lists them. |
| **plan** | What the rules declare at admission: the task's claims and the lanes of its calls. |
| **pass** | One run of the rules from the top. They are run again whenever something that they waited for has happened. |
| **step** | One thing that the rules ask of the engine in a pass, such as a read or a call. |
| **claim** | A task's place in a lane. For a stored value it is also the right to read and change that value. |
| **total ordering** | The setting in which all calls to a system share one lane. It is slow. |
| **history** | A stored value that tasks only add entries to. An entry has a **tag**, and a task waits only for the tags that it reads. |
| **window** | How long an entry of a history counts, and how old a request's date may be. |
| **outcome** | How a task ends. It is done, **rejected** by the rules, or **failed** by the engine. A failed task has changed nothing outside. |
| **key** | The setting that says where a message has its order's id. No other number names an order. |
| **override** | A new task that repeats a rejected one, its *first*, without the check that rejected that. |
| **cancellation** | A client's word that a task must change nothing. It fails the task unless a call has taken effect. One that comes before its task has **overtaken** it. |
| **cohort** | The records that ended between two ticks, which expire together. |
| **era** | The entries of histories from one stretch of time, which expire together. |
| **record** | What is stored of a task that has ended. Its **slot** is its number in the order of ending. |
| **fault** | A mistake in the rules, such as a panic. It harms only its own task. In the lab, a fault is instead a failure that is injected. |

## Calls

| Word | Meaning |
| --- | --- |
| **call** | One thing that a task asks of an outside system. It is **harmless** if it changes nothing that matters, as a look-up is. |
| **point of no return** | A task's first call that is not harmless. From then on the task can't fail, and is said to be **staked**. |
| **ordered** | An ability of an outside system: it performs the calls of one connection in the order that they were sent. |
| **store** | An ability of an outside system: it gives the name of its database, which no spare or copy has. |
| **challenge** | The first question on a new connection to a system with `settle`: for its `store`, or about the last answered call. No call goes until it is answered. |
| **quiz** | A question about a call that was answered already, or for the name of a database. By repeating that reply, the author of a void shows that it is the attempt's **recipient**, the controller that it went to. |
| **redelivery** | An attempt that is sent again under its idempotency key. That and a **lookup** are the two ways to **follow up** an attempt that has no reply. |
| **instance** | One of the outside systems that go by a system's name, for some tenants. Its **label** is like `cabinet/boston`. A cell's **directory** says whom each serves. |
| **connector** | The part of a shim that speaks the outside system's protocol. |
| **epoch** | One shim's right to forward one cell's calls on one connection. It is named by a random **nonce**. |
| **bind** | To give an attempt its number in the open epoch. No other epoch may ever forward it. |
| **report** | Commands from a shim to a cell, such as replies. The shim keeps them until they are committed, in its **journal** if that is slow. |
| **bad reply** | One that is too long or malformed. It puts its call in doubt. |
| **probation** | The state of an outside system that seems to be away. It gets one call at a time, the **probe**. A task that passes its point of no return meanwhile, and lacks its reply, is a **debt**. Each tenant has its own **credit** for those. |
| **informant** | The shim or person that brought that proof. |
| **amend** | To add to a history what an incident has proved. Records are never changed. |

## Replicas

| Word | Meaning |
| --- | --- |
| **cell** | Five **replicas** that agree on one log, by Raft. A **deployment** is one or more cells with their shims. |
| **core**, **shell** | A core decides, and has no I/O, clock or goroutine. Its shell tells it what has happened, and carries out its **effects**. |
| **engine** | The core that applies the log and runs the tasks. |
| **entry** | One item of the log. It holds **proposals**, each of which is one replica's batch of **commands**. |
| **commit notice** | The leader's word that an entry is committed. A **far** follower, which is over 1 ms from it there and back, can often tell sooner from its peers' syncs. |
| **tick** | An entry that brings the time. The leader adds ten a second. Timeouts are counted in ticks, except the **lagging** ones that a slow cell adds. |
| **heartbeat** | The message in which a node keeps telling the others how it stands. |
| **incarnation** of a process | One run of a process, from its start to its end, named by a random number. |
| **archive** | Where a replica stores records and the entries of histories. It only appends, and finds them by hash. |
| **segment** | One of the archive's files, with about a million items. A full one is **sealed** with an index, and removed once all its items have expired. The log's files are called segments too. |
| **checkpoint** | A replica's state after an entry, written to its disk once three replicas have decided it alike. A **snapshot** is a checkpoint that is sent to a peer. |
| **digest** | A hash of all that a replica has decided. One that differs from three peers' has **diverged**, and stops. If no three can agree, the cell halts. |
| **life** | A replica's time from one rejoin or vouch to the next, named by a number that only rises. Its peers ignore an earlier life, such as that of a machine which was replaced. |
| **spare**, **holder** | A spare is a machine that waits to take the name of a silent replica. The machine that runs under a name is its holder. |
| **floor** | The most that a suspect can have promised before it forgot, found by asking all four peers. |
| **zone** | Machines that can be lost at once, be they a rack or a cloud's region. A **region** here is some cells and the outside systems that only they call, and spans three zones or more. |
| **cost** | How long a commit and a round trip to the shims would take if a replica led. The lead goes to a replica whose cost is clearly lower. |
| **preferred** | The replica that wins a tie for the lead, where cells share machines. |
| **avoided** | A replica whose cost is far above that of three ready peers. It asks clients to go elsewhere, but answers those that come. |
| **crawling** | An avoided follower whose syncs take longer than an election timeout. It refuses its clients. |
| **reach** | How many replicas and shims a replica could keep up to date as leader. Suspects only break ties. |
| **version** | How a cell behaves: one number for the rules, and one for the library. A *build* has a range of them. To **raise** a cell is to take it to a newer one, for good. |
| **build** | One executable, known by its hash. A **span** is a run of entries that one *build* decides. |
| **job** | The entries and reads for which a replica's loop lends out its engine. There is one at a time. |
| **beat** | The least gap between a leader's entries, or a shim's reports. It grows with the load, and while entries queue. |
| **reserve** | The follower that a busy leader sends its entries to only every 10 ms, where all its peers are near. |
| **invariant** | Something that a core's own logic guarantees. A broken one is a bug, and stops the process. |

## Failing closed

| Word | Meaning |
| --- | --- |
| **history of a cell** | All the entries that it has committed. It has nothing to do with a stored history. |
| **stretch** | The run of entries that one *leader* wrote, named by a random nonce. The **lineage** is the list of a log's stretches. |
| **witness** | A shim, or a replica that has been away, that remembers how far a cell's log went. It says so in a **testimony**. |
| **charter** | A replica's share of the right to found its cell. It is used once, so blank disks are fenced from then on. |
| **roll call** | The short halt in which a cell that has just started waits to hear its witnesses. |
| **mark** | A void that a fence leaves in an action log, and that shows a copy to be recent enough. |
| **suspended** | Said of a task that had changed nothing outside when a replay began. It fails unless the logs show that it went on to. |
| **fork** | A replica that has applied entries which can't be in one log with ours. |
| **the cell's time** | The time that rules and deadlines go by. It is what three wall clocks agree on, or else three machines' **uptimes**. |
| **shelter** | An allowance for dates that may look older than they are. The **margin** is the one for late readings of the clocks. |
| **correction** | The shelter for a step of the cell's time during which no time is known to have passed, so nothing expires for it. |

## Many cells

| Word | Meaning |
| --- | --- |
| **placement** | Which cell each tenant began in. |
| **incarnation** of a cell | A cell's life from one lifted fence to the next. A restored cell uses the same slots again, so a copy resumes only within one incarnation. |
| **owner** | The one cell that serves a tenant now. A tenant's **home** names its owner, and counts its moves. |
| **move** | The handing of a tenant to another cell, in **pages** of records and stored values. The **sweep** is the part that copies the values. |
| **tenancy** | What one cell knows of a tenant that has been part of a move. |
| **stray** | An incident whose proof came after its tenant had left. A shim **relays** it to the new owner. |

## At the ports

| Word | Meaning |
| --- | --- |
| **door** | A way in for clients, such as the JSON API. Every door goes through the same **service**. |
| **token** | A client's credential. Its **grant** says which tenants and roles it covers. |
| **gate** | What bounds the connections of one port. A connection is a **stranger** until it has authenticated, and then a **member**. |
| **holder** | All the members that authenticated under one name. |
| **chore** | A member's request that submits no task: a read, or a mistake. |
| **turnstile** | A rate limit that also gives way when the process is short of processor time. |
| **throttle** | The pause in reading a connection whose requests keep being refused. |
| **trail** | The **events** that say who read or changed what, and who was refused. |
| **health** | Whether a node is alive and ready to serve, as its probes report it. `SystemHealth` is instead a cell's view of an outside system. |

## The lab

| Word | Meaning |
| --- | --- |
| **contract** | What can be seen from outside: the [guarantees](../docs/guarantees.md), the [protocols](../docs/integration/README.md) and the commands. |
| **stand-in** | A process that plays an outside system, from a **model** of it. |
| **simulator** | Runs the real cores on a simulated network, disks and clocks. A **seed** decides all that happens in a run. |
| **planted bug** | A mistake that a test builds into the product, to show that the simulator catches it. |
| **chaos** | Injects faults into real processes under load. |
| **audit** | Checks what clients saw, and the action logs, against the promises. |
| **added wait** | A task's wait, less the time that the outside systems took on its critical path. |
