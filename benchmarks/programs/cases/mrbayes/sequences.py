"""Prints an input for MrBayes: sequences that have descended from one, and the chains that are to find their tree."""

import random

TAXA, SITES = 16, 2000

draw = random.Random(1)
sequences = [draw.choices("ACGT", k=SITES)]
while len(sequences) < TAXA:
    sequences.append([draw.choice("ACGT") if draw.random() < 0.15 else base for base in draw.choice(sequences)])
print("#NEXUS\nbegin mrbayes; set autoclose=yes nowarn=yes seed=1 swapseed=2 usebeagle=no; end;")
print(f"begin data; dimensions ntax={TAXA} nchar={SITES}; format datatype=dna; matrix")
for number, sequence in enumerate(sequences):
    print(f"taxon{number}", "".join(sequence))
print("; end;\nbegin mrbayes; lset nst=6 rates=gamma;")
print("mcmc ngen=7000 nruns=2 nchains=4 swapfreq=10 samplefreq=200 printfreq=500; end;")
