# Runs TeaLeaf for $1 steps, which it takes only from a file, and prints its summaries of the field.
[ "$PMI_RANK" = 0 ] || exec ./tea_leaf
cat > tea.in <<END
*tea
state 1 density=100.0 energy=0.0001
state 2 density=0.1 energy=25.0 geometry=rectangle xmin=0.0 xmax=1.0 ymin=1.0 ymax=2.0
x_cells=520
y_cells=520
xmin=0.0
ymin=0.0
xmax=10.0
ymax=10.0
initial_timestep=0.004
end_time=1000.0
end_step=$1
tl_max_iters=10000
tl_use_cg
tl_eps=1.0e-15
*endtea
END
./tea_leaf > /dev/null 2>&1 && grep ' step:' tea.out
