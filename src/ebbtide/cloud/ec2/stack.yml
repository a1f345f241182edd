# A whole Ebbtide deployment on EC2, for CloudFormation. It has been checked only with cfn-lint and against a local mock
# of EC2, never on AWS itself. So begin with a small Quota, and watch the console.
#
#   ebbtide ec2-template > stack.yml
#   aws cloudformation deploy --template-file stack.yml --stack-name ebbtide --capabilities CAPABILITY_IAM \
#       --parameter-overrides Package=https://example.org/ebbtide-0.6.0-py3-none-linux_x86_64.whl
#   aws ssm start-session --target HEAD    # the stack's output; then `sudo -i`, and `ebbtide services`
#
# Run `ebbtide down` on the head before you delete the stack. The bucket and the shared folder outlive the stack.
AWSTemplateFormatVersion: "2010-09-09"
Description: Ebbtide, with a head host, a bucket for checkpoints, a shared folder, and machines on demand or on Spot

Parameters:
  Package:
    Description: The URL from which pip installs this release of Ebbtide, as a wheel or as source
    Type: String
    AllowedPattern: '[a-z+]+://[A-Za-z0-9._~:/?#@%&=+-]+'
  InstanceTypes:
    Description: The machines' types, with commas between them. All must be x86-64
    Type: String
    Default: c7a.4xlarge,m7a.4xlarge,c7a.8xlarge,m7a.8xlarge
    AllowedPattern: '[a-z0-9.-]+(,[a-z0-9.-]+){0,7}'
  Spot:
    Description: Whether to use Spot machines, with on-demand ones to fall back on
    Type: String
    Default: "false"
    AllowedValues: ["false", "true"]
  Quota:
    Description: The most machines to hold at once
    Type: Number
    Default: 4
    MinValue: 1
    MaxValue: 4000
  Image:
    Description: The parameter that names an image of Amazon Linux 2023
    Type: AWS::SSM::Parameter::Value<AWS::EC2::Image::Id>
    Default: /aws/service/ami-amazon-linux-latest/al2023-ami-kernel-default-x86_64

Resources:
  Network:
    Type: AWS::EC2::VPC
    Properties: {CidrBlock: 10.0.0.0/16, EnableDnsSupport: true, EnableDnsHostnames: true}
  Gateway:
    Type: AWS::EC2::InternetGateway
  GatewayAttachment:
    Type: AWS::EC2::VPCGatewayAttachment
    Properties: {VpcId: !Ref Network, InternetGatewayId: !Ref Gateway}
  Routes:
    Type: AWS::EC2::RouteTable
    Properties: {VpcId: !Ref Network}
  RouteOut:
    Type: AWS::EC2::Route
    DependsOn: GatewayAttachment
    Properties: {RouteTableId: !Ref Routes, DestinationCidrBlock: 0.0.0.0/0, GatewayId: !Ref Gateway}
  # Machines have public addresses to reach EC2's API. The security group lets nothing in from outside.
  SubnetA:
    Type: AWS::EC2::Subnet
    Properties:
      VpcId: !Ref Network
      CidrBlock: 10.0.0.0/19
      AvailabilityZone: !Select [0, !GetAZs ""]
      MapPublicIpOnLaunch: true
  SubnetB:
    Type: AWS::EC2::Subnet
    Properties:
      VpcId: !Ref Network
      CidrBlock: 10.0.32.0/19
      AvailabilityZone: !Select [1, !GetAZs ""]
      MapPublicIpOnLaunch: true
  RoutesA:
    Type: AWS::EC2::SubnetRouteTableAssociation
    Properties: {SubnetId: !Ref SubnetA, RouteTableId: !Ref Routes}
  RoutesB:
    Type: AWS::EC2::SubnetRouteTableAssociation
    Properties: {SubnetId: !Ref SubnetB, RouteTableId: !Ref Routes}
  Members:
    Type: AWS::EC2::SecurityGroup
    Properties: {VpcId: !Ref Network, GroupDescription: "The head, the machines and the shared folder"}
  AmongMembers:
    Type: AWS::EC2::SecurityGroupIngress
    Properties: {GroupId: !GetAtt Members.GroupId, SourceSecurityGroupId: !GetAtt Members.GroupId, IpProtocol: "-1"}

  Checkpoints:
    Type: AWS::S3::Bucket
    DeletionPolicy: Retain
    UpdateReplacePolicy: Retain
    Properties:
      LifecycleConfiguration:
        Rules: [{Status: Enabled, AbortIncompleteMultipartUpload: {DaysAfterInitiation: 1}}]
  Shared:
    Type: AWS::EFS::FileSystem
    DeletionPolicy: Retain
    UpdateReplacePolicy: Retain
    Properties: {Encrypted: true, ThroughputMode: elastic}
  SharedA:
    Type: AWS::EFS::MountTarget
    Properties: {FileSystemId: !Ref Shared, SubnetId: !Ref SubnetA, SecurityGroups: [!GetAtt Members.GroupId]}
  SharedB:
    Type: AWS::EFS::MountTarget
    Properties: {FileSystemId: !Ref Shared, SubnetId: !Ref SubnetB, SecurityGroups: [!GetAtt Members.GroupId]}

  UseCheckpoints:
    Type: AWS::IAM::ManagedPolicy
    Properties:
      PolicyDocument:
        Version: "2012-10-17"
        Statement:
          - {Effect: Allow, Action: "s3:ListBucket", Resource: !GetAtt Checkpoints.Arn}
          - Effect: Allow
            Action: ["s3:GetObject", "s3:PutObject", "s3:DeleteObject", "s3:AbortMultipartUpload"]
            Resource: !Sub "${Checkpoints.Arn}/*"
  MachineRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement: [{Effect: Allow, Action: "sts:AssumeRole", Principal: {Service: ec2.amazonaws.com}}]
      ManagedPolicyArns: [!Ref UseCheckpoints]
      Policies:
        - PolicyName: mark-itself
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Effect: Allow
                Action: "ec2:CreateTags"
                Resource: !Sub "arn:${AWS::Partition}:ec2:*:*:instance/*"
                Condition:
                  StringEquals: {"aws:ARN": "${ec2:SourceInstanceARN}"}
                  ForAllValues:StringEquals: {"aws:TagKeys": ["ebbtide:enlisted"]}
  MachineProfile:
    Type: AWS::IAM::InstanceProfile
    Properties: {Roles: [!Ref MachineRole]}
  HeadRole:
    Type: AWS::IAM::Role
    Properties:
      AssumeRolePolicyDocument:
        Version: "2012-10-17"
        Statement: [{Effect: Allow, Action: "sts:AssumeRole", Principal: {Service: ec2.amazonaws.com}}]
      ManagedPolicyArns:
        - !Ref UseCheckpoints
        - !Sub "arn:${AWS::Partition}:iam::aws:policy/AmazonSSMManagedInstanceCore"
      Policies:
        - PolicyName: hold-machines
          PolicyDocument:
            Version: "2012-10-17"
            Statement:
              - Effect: Allow
                Action: ["ec2:RunInstances", "ec2:DescribeInstances", "ec2:DescribeInstanceStatus", "ec2:DescribeRegions"]
                Resource: "*"
              - Effect: Allow
                Action: "ec2:CreateTags"
                Resource: "*"
                Condition: {StringEquals: {"ec2:CreateAction": RunInstances}}
              - Effect: Allow
                Action: "ec2:TerminateInstances"
                Resource: "*"
                Condition: {"Null": {"aws:ResourceTag/ebbtide:deployment": "false"}}
              - {Effect: Allow, Action: "iam:PassRole", Resource: !GetAtt MachineRole.Arn}
              - Effect: Allow  # an account's first Spot launch makes this role
                Action: "iam:CreateServiceLinkedRole"
                Resource: "*"
                Condition: {StringEquals: {"iam:AWSServiceName": spot.amazonaws.com}}
  HeadProfile:
    Type: AWS::IAM::InstanceProfile
    Properties: {Roles: [!Ref HeadRole]}

  Machine:
    Type: AWS::EC2::LaunchTemplate
    Properties:
      LaunchTemplateData:
        ImageId: !Ref Image
        IamInstanceProfile: {Arn: !GetAtt MachineProfile.Arn}
        SecurityGroupIds: [!GetAtt Members.GroupId]
        BlockDeviceMappings:
          - {DeviceName: /dev/xvda, Ebs: {VolumeSize: 100, VolumeType: gp3, Encrypted: true, DeleteOnTermination: true}}
  # Its disk holds the cluster's records and credentials. An update of the stack may find a newer image, and would then
  # replace this host. So change /etc/ebbtide.toml and run `ebbtide configure` instead.
  Head:
    Type: AWS::EC2::Instance
    DependsOn: [RouteOut, RoutesA, AmongMembers, SharedA, SharedB]
    CreationPolicy: {ResourceSignal: {Timeout: PT20M}}
    Properties:
      ImageId: !Ref Image
      InstanceType: m7a.xlarge
      IamInstanceProfile: !Ref HeadProfile
      SubnetId: !Ref SubnetA
      PrivateIpAddress: 10.0.0.10
      SecurityGroupIds: [!GetAtt Members.GroupId]
      BlockDeviceMappings:
        - {DeviceName: /dev/xvda, Ebs: {VolumeSize: 100, VolumeType: gp3, Encrypted: true, DeleteOnTermination: false}}
      UserData:
        Fn::Base64: !Sub
          - |
            #!/bin/bash
            set -eux
            trap '/opt/aws/bin/cfn-signal -e $? --stack ${AWS::StackName} --resource Head --region ${AWS::Region}' EXIT
            dnf install -y aws-cfn-bootstrap gcc git nfs-utils python3.11 python3.11-devel
            mkdir -p /shared
            echo '${Shared}.efs.${AWS::Region}.${AWS::URLSuffix}:/ /shared nfs4 nfsvers=4.1,hard,noresvport,lookupcache=none,actimeo=0,_netdev' >> /etc/fstab
            timeout 600 sh -c 'until mount /shared; do sleep 5; done'  # a new mount target's name is not known at once

            # Machines unpack this very install, so all have the same packages.
            python3.11 -m venv /opt/ebbtide
            /opt/ebbtide/bin/pip install 'ebbtide[ec2] @ ${Package}'
            /opt/ebbtide/bin/python -m ebbtide.fabric.library
            tar -C /opt -czf /shared/ebbtide.tar.gz ebbtide

            cat > /etc/ebbtide.toml <<'END'
            directory = "/var/lib/ebbtide-cluster"

            [controllers]
            hosts = ["10.0.0.10"]

            [stores]
            shared = "/shared/jobs"

            [stores.s3]
            endpoints = ["https://s3.${AWS::Region}.${AWS::URLSuffix}"]
            bucket = "${Checkpoints}"
            region = "${AWS::Region}"
            metadata_url = "http://169.254.169.254"

            [cloud]
            kind = "ec2"
            host = "10.0.0.10"
            quota = ${Quota}
            boot_s = [40, 180]  # with `setup`. An image that has all this installed boots sooner

            [cloud.ec2]
            region = "${AWS::Region}"
            launch_template = "${Machine}"
            instance_type = ["${Types}"]
            subnet = ["${SubnetA}", "${SubnetB}"]
            spot = ${Spot}
            on_demand_fallback = ${Spot}
            metadata_url = "http://169.254.169.254"
            python = "/opt/ebbtide/bin/python"
            setup = """
            dnf install -y nfs-utils nftables python3.11
            mkdir -p /shared
            mount -t nfs4 -o nfsvers=4.1,hard,noresvport,lookupcache=none,actimeo=0 ${Shared}.efs.${AWS::Region}.${AWS::URLSuffix}:/ /shared
            tar -C /opt -xzf /shared/ebbtide.tar.gz
            """
            END
            mkdir -p /shared/jobs
            /opt/ebbtide/bin/ebbtide configure /etc/ebbtide.toml
            cp /var/lib/ebbtide-cluster/services/*/ebbtide-*.service /etc/systemd/system/
            systemctl enable --now ebbtide-controller-0 ebbtide-reaper
            echo 'export PATH=/opt/ebbtide/bin:$PATH EBBTIDE_CLUSTER=/var/lib/ebbtide-cluster' > /etc/profile.d/ebbtide.sh
          - Types: !Join ['", "', !Split [",", !Ref InstanceTypes]]

Outputs:
  Head:
    Description: The host from which to submit jobs
    Value: !Ref Head
  Checkpoints:
    Value: !Ref Checkpoints
  Shared:
    Value: !Ref Shared
