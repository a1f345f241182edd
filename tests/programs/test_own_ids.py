"""Programs name files and seed generators by their ids, so two jobs must not have the same ones."""


def test_jobs_have_process_ids_and_mpi_job_ids_of_their_own(client, tmp_path):
    command = ["sh", "-c", "echo $$ $FLUX_JOB_ID"]
    jobs = [client.run(command, 2, directory=tmp_path, name=f"job-{number}").id for number in range(3)]
    firsts = []
    for job in jobs:
        assert client.wait(job, 120).state == "completed"
        said = {line.rank: line.text.split() for line in client.logs(job) if line.rank is not None}
        assert said[0][0] != said[1][0] and said[0][1] == said[1][1]
        firsts.append(said[0])
    for ids in zip(*firsts, strict=True):
        assert len(set(ids)) > 1  # they are drawn, so two may rarely agree
