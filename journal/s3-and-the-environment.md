# S3 and the environment

obstore reads every `AWS_*` variable when it makes a client, and its HTTP library reads the proxy variables.
`AWS_ENDPOINT_URL_S3` outranks the `endpoint` argument.

Passing an explicit value for every setting would cover today's list only, and a session token or an encryption key has no
value that means "none". Removing the variables from the whole process would break a job that uses AWS itself. So they are
unset in the C environment just while a client is made, once for each endpoint (22 ms with the system's certificates).
`os.environ` is not touched. What remains: a program that another thread starts in that moment does not inherit them.

obstore raises `FileNotFoundError` for every 404. Only the body tells a missing key from a missing bucket, and the answer
to a HEAD has none, so a HEAD that finds nothing is followed by a GET. The rule asks for `NoSuchKey` rather than ruling
out `NoSuchBucket`, because a 404 from a load balancer must not cost a job its checkpoints either.
