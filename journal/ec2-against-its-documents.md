# The EC2 provider, held against what AWS documents

A reading of the code beside AWS's guides and other projects' reports listed where the two differ. Nothing here has run on AWS: the checks are moto on a local port, a mock of the metadata service, and cfn-lint.

| Difference | Checked against | Outcome |
| --- | --- | --- |
| Slots were 16 whatever the type. A c6i.4xlarge has 8 cores, and two 48xlarge types of one processor have 96 and 192. | moto's list of 1,431 types | A type's slots are its cores, and a guest gives each slot a core before any second thread. |
| Too large a launch gets `ResourceCountExceeded`, which counted as a lasting rejection. | AWS's JavaScript example for `RunInstances`; reports of other calls | It halves the launch. |
| Early warnings went unread. | AWS's table of metadata, and its node termination handler | A guest passes on a rebalance recommendation, and maintenance that is due within 30 minutes. Maintenance comes days ahead, so acting at once would replace machines that end by then anyway. |
| A guest gave up its mark after 60 s, though tagging is throttled. | The guide confirms a bucket for each call. We did not find its size. | Time spent throttled no longer counts. The reaper still ends a machine that has no mark by the end of `boot_s`. To start the agent first would let the reaper end a machine that has work. |
| A throttled HEAD has no body, so it was taken for an outage. | A local server | A GET follows, whose answer says why. |
| A rank that calls `setsid` escaped its nice value. | The source | Gone: control groups have replaced nice values. |
| Each worker asks the metadata service for its own keys. | The source: three requests for each of two clients, until the keys expire | Left. A refused call to the store is repeated, and so is the poll for a notice. Sharing keys would replace obstore's client with our own, for a delay that we cannot measure here. |
| S3 limits and bills requests. | Not checked | Left. Each job has its own prefix, and `SlowDown` is waited out. `cost` counts only machines. |

## Cores from a type's name

Every leader must derive the same offers from the settings, with no call, since a launch's token names its offer by number. `DescribeInstanceTypes` would need a permission and a stored answer,
and a table in the cluster file would leave the default wrong. The name tells the cores of 890 of moto's types in the families c, m, r and hpc. It was wrong for four, all older than the fifth generation, so those are left out, and a test compares
all the rest. Any other type takes `slots_per_machine`, or its own `slots`.

## The template

One CloudFormation file makes a network, a bucket, an EFS folder, two roles and a head host. Terraform would need a further tool, and has no linter among the tests' dependencies.

A launch replaces a launch template's user data with its own, so nothing could mount the shared folder on a stock image. Hence `setup`. The head installs Ebbtide once, and machines unpack that install from the shared folder,
so they all have the same packages and nobody has to build an image. Running it from EFS would read thousands of small files over NFS at each start.

The test lints the file, checks the head script's syntax, configures a cluster from the file that the script writes, and launches each offer on moto. It cannot show that the policies suffice, that the packages install, or how long a boot takes.
